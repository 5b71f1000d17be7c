// What the browser can do with a file, by extension. The kinds of the rule language are the server's.
/** @param {string} extensions */
const toSet = (extensions) => new Set(extensions.split(" "));

const BROWSER_IMAGE_EXTENSIONS = toSet("jpg jpeg jpe jfif png gif bmp webp avif svg");
const FILE_TYPES = /** @type {const} */ ([
  ["photo", BROWSER_IMAGE_EXTENSIONS],
  ["photo", toSet("tif tiff heic heif hif jxl jp2 psd xcf")],
  ["photo", toSet("raw dng cr2 cr3 crw nef nrw arw srf sr2 orf rw2 raf pef srw x3f 3fr")],
  [
    "video",
    toSet("mp4 m4v mov avi mkv webm wmv flv mpg mpeg m2v mts m2ts 3gp 3g2 vob ogv dv mxf asf"),
  ],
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

/** @param {Entry} entry */
export function isPhotoOrVideo(entry) {
  return ["photo", "video"].includes(getFileType(entry));
}

/**
 * A name without an extension may be the display name of a picture, so the server is asked.
 * @param {Entry} entry
 */
export function mayHaveThumbnail(entry) {
  const extension = getExtension(entry.path ?? entry.name);
  if (entry.type !== "file" || extension === "svg") return false;
  return isPhotoOrVideo(entry) || (!extension && !entry.path);
}

/**
 * Returns whether every browser decodes the picture.
 * @param {Entry} entry
 */
export function isBrowserImage(entry) {
  return BROWSER_IMAGE_EXTENSIONS.has(getExtension(entry.path ?? entry.name));
}

/**
 * Returns whether both videos and source files have the extension of `entry`.
 * @param {Entry} entry
 */
export function mayBeVideoOrCode(entry) {
  return ["ts", "mts", "mod"].includes(getExtension(entry.path ?? entry.name));
}

/**
 * Returns false for groups, devices, volumes and directories on a disk.
 * @param {Entry} entry
 */
export function isVirtualFolder({ type, device, revision }) {
  return type === "directory" && device === null && revision !== null;
}
