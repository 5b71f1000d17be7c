// The second step of the first run: which directories to share, and which folders to start with.
import { getJson, ignoreErrorCode, sendJson } from "../core/api.js";
import { formatError } from "../core/format.js";
import { liveState } from "../core/live.js";
import { buildPathLink } from "../core/router.js";
import { createButton, createCheckboxField, createErrorText, createHint } from "../ui/controls.js";
import { createBox, createElement } from "../ui/dom.js";
import { showToast } from "../ui/toast.js";
import { createSectionHeader } from "./report-page.js";
import { createSubdirectoryChooser } from "./sharing.js";
import { openAddVolumeDialog } from "./volume-dialogs.js";

const COMMON_NAMES = ["Pictures", "Documents", "Videos", "Movies", "Music", "Desktop", "Downloads"];
/** These hold only the data of programs. */
const PROGRAM_DIRECTORY = /^(AppData|Application Data|Applications|Library|Local Settings|snap)$/;
const STARTER_FOLDERS = [
  {
    path: "/Photos by year",
    hint: "Every photo and video of the household.",
    definition: { rule: "kind:photo,video", group_by: "year" },
  },
  {
    path: "/Recent work",
    hint: "The documents that changed in the past 30 days.",
    definition: { rule: "kind:document modified:past-30d", group_by: "" },
  },
];

/**
 * @typedef {object} Choice
 * @property {HTMLElement} element
 * @property {HTMLInputElement} checkbox disabled once it is applied
 * @property {() => Promise<unknown>} apply
 */

/**
 * @param {URLSearchParams} _parameters
 * @param {AbortSignal} signal
 */
export function createWelcomePage(_parameters, signal) {
  const content = createBox("page-content", createHint("Loading…"));
  Promise.all([getJson("directories", {}, signal), getJson("volumes", {}, signal)]).then(
    ([{ directories }, { volumes }]) =>
      content.replaceChildren(createChoiceForm(directories, volumes)),
    (error) => content.replaceChildren(createErrorText(error)),
  );
  document.title = "Welcome · hometree";
  const description =
    "Every device of the household, and every paired phone, can read what you tick. Your files stay where they are and are never changed.";
  return createBox(
    "page welcome",
    createElement(
      "header",
      {},
      createElement("h1", {}, "Choose what to share"),
      createHint(description),
    ),
    content,
  );
}

/**
 * @param {DirectoryListing["directories"]} directories of the user's home
 * @param {Volume[]} volumes
 */
function createChoiceForm(directories, volumes) {
  const getRank = (/** @type {string} */ name) => [...COMMON_NAMES, name].indexOf(name);
  const directoryChoices = directories
    .filter(({ name }) => !PROGRAM_DIRECTORY.test(name))
    .toSorted((left, right) => getRank(left.name) - getRank(right.name))
    .map((directory) => createDirectoryChoice(directory, volumes));
  const folderChoices = STARTER_FOLDERS.map(createFolderChoice);
  const failures = createElement("div", { role: "alert" });

  /** Resolves to whether every ticked choice is applied. */
  async function applyChoices() {
    failures.replaceChildren();
    for (const { checkbox, apply } of [...directoryChoices, ...folderChoices]) {
      if (!checkbox.checked || checkbox.disabled) continue;
      if (liveState.status?.state === "recovering")
        throw new Error(
          "This computer is still receiving the household's tree. Try again in a moment.",
        );
      try {
        await apply();
        checkbox.disabled = true;
      } catch (error) {
        failures.append(createErrorText(`${checkbox.value}: ${formatError(error)}`));
      }
    }
    return !failures.firstChild;
  }

  async function finishSetup() {
    if (!(await applyChoices())) return;
    showToast(
      "Ready. Under “Devices” you can invite another computer and pair a phone.",
      "success",
      createButton("Devices", () => location.assign("#/devices")),
    );
    location.assign(buildPathLink("/"));
  }

  return createBox(
    "stack",
    createSectionHeader(
      "Folders on this computer",
      createButton("Another folder or drive", () => openAddVolumeDialog({ staysOnPage: true }), {
        icon: "plus",
      }),
    ),
    directoryChoices.length > 0 &&
      createBox(
        "card rows",
        directoryChoices.map(({ element }) => element),
      ),
    createSectionHeader("Folders that fill themselves"),
    createBox(
      "card rows",
      folderChoices.map(({ element }) => element),
    ),
    failures,
    createBox("button-row", createButton("Finish", finishSetup, { variant: "primary" })),
  );
}

/**
 * @param {DirectoryListing["directories"][number]} directory
 * @param {Volume[]} volumes
 * @returns {Choice}
 */
function createDirectoryChoice({ name, path }, volumes) {
  const isShared = volumes.some((volume) => volume.path === path);
  const checkbox = createElement("input", {
    type: "checkbox",
    value: name,
    checked: isShared,
    disabled: isShared,
  });
  const { element: chooser, listExcludedPaths } = createSubdirectoryChooser(path);
  chooser.inert = true;
  checkbox.addEventListener("change", () => (chooser.inert = !checkbox.checked));
  return {
    element: createBox("shared-directory", createCheckboxField(name, checkbox), chooser),
    checkbox,
    async apply() {
      // With a name, a copy of another computer's directory would take that computer's volume.
      await sendJson("POST", "volumes", {}, { path, exclude: listExcludedPaths() });
      chooser.inert = true;
    },
  };
}

/**
 * @param {(typeof STARTER_FOLDERS)[number]} folder
 * @returns {Choice}
 */
function createFolderChoice({ path, hint, definition }) {
  const checkbox = createElement("input", {
    type: "checkbox",
    value: path.slice(1),
    checked: true,
  });
  return {
    element: createCheckboxField(checkbox.value, checkbox, hint),
    checkbox,
    // The household that this computer has joined may have the folder already.
    apply: () =>
      sendJson("PUT", "folders", { path, exclusive: true }, definition).catch(
        ignoreErrorCode("already_exists"),
      ),
  };
}
