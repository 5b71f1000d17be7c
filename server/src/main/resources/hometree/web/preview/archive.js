import { buildUrl, getJson } from "../core/api.js";
import { formatBytes, formatCount } from "../core/format.js";
import { describeUnavailableOwner } from "../ui/availability.js";
import { createErrorText } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";
import { saveFile } from "../ui/save-file.js";

/**
 * Says what a ZIP archive would contain and lack, and downloads it on request.
 * @param {{id: string} | {selection: string}} target `id` is that of a folder or directory
 */
export async function downloadArchive(target) {
  // The folder may be moved while the dialog is open.
  const loadQuery = async () =>
    "id" in target ? { path: (await getJson("stat", target)).path } : target;
  const {
    file_count: fileCount,
    byte_count: byteCount,
    unavailable,
  } = await getJson("archive/summary", await loadQuery());
  const isPartial = unavailable.length > 0;
  openDialog({
    title: "Download as a ZIP archive",
    content: [
      createElement("p", {}, `${formatCount(fileCount, "file")}, ${formatBytes(byteCount)}`),
      unavailable.map(({ device, file_count: count }) =>
        createErrorText(
          `${formatCount(count, "file needs", "files need")} ${describeUnavailableOwner(device)}.`,
        ),
      ),
    ],
    submit: {
      label: isPartial ? "Download the rest" : "Download",
      action: async () =>
        saveFile(buildUrl("archive", { ...(await loadQuery()), skip_unavailable: isPartial })),
    },
  });
}
