// What the browser can do with a file, by extension. The kinds of the rule language are the server's.
/** @param {string} extensions */
const toSet = (extensions) => new Set(extensions.split(" "));

const THUMBNAIL_EXTENSIONS = toSet("jpg jpeg jpe jfif png gif bmp tif tiff");
const FILE_TYPES = /** @type {const} */ ([
  [
    "photo",
    toSet("jpg jpeg jpe jfif png gif bmp tif tiff webp avif heic heif svg dng cr2 cr3 nef arw"),
  ],
  ["video", toSet("mp4 m4v mov webm mkv ogv 3gp avi wmv mpg mpeg mts")],
  ["audio", toSet("mp3 m4a m4b aac flac wav ogg oga opus aif aiff wma")],
  ["pdf", toSet("pdf")],
  ["html", toSet("html htm xhtml")],
  ["text", toSet("txt md markdown rst tex csv tsv log eml ics vcf srt")],
  ["document", toSet("doc docx odt rtf pages xls xlsx ods numbers ppt pptx odp key epub")],
  ["archive", toSet("zip rar 7z tar gz tgz bz2 xz zst iso dmg jar deb rpm")],
  [
    "code",
    toSet(
      "c h cpp cs java kt go rs swift py rb php js mjs jsx ts tsx css json xml yaml yml toml ini sql sh",
    ),
  ],
]);

/** @param {string} name */
function getExtension(name) {
  return /\.([^.]+)$/.exec(name)?.[1]?.toLowerCase() ?? "";
}

/** @param {Pick<Entry, "name" | "type" | "path">} entry */
export function getFileType(entry) {
  if (entry.type !== "file") return entry.type;
  const extension = getExtension(entry.path ?? entry.name);
  return FILE_TYPES.find(([, extensions]) => extensions.has(extension))?.[0] ?? "other";
}

/**
 * A name without an extension may be the display name of a picture, so the server is asked.
 * @param {Entry} entry
 */
export function mayHaveThumbnail(entry) {
  const extension = getExtension(entry.path ?? entry.name);
  return (
    entry.type === "file" && (THUMBNAIL_EXTENSIONS.has(extension) || (!extension && !entry.path))
  );
}

/**
 * Returns false for groups, devices, volumes and directories on a disk.
 * @param {Entry} entry
 */
export function isVirtualFolder({ type, device, revision }) {
  return type === "directory" && device === null && revision !== null;
}
