// Gives a stored response the headers of its file's current name and revision, without the device.

/** The types that a preview leaves to the browser. It decodes text itself. */
const MEDIA_TYPES = new Map(
  Object.entries({
    "application/pdf": "pdf",
    "application/xhtml+xml": "xhtml",
    "audio/aac": "aac",
    "audio/flac": "flac",
    "audio/mp4": "m4a",
    "audio/mpeg": "mp3",
    "audio/ogg": "oga ogg opus",
    "audio/wav": "wav",
    "image/avif": "avif",
    "image/bmp": "bmp",
    "image/gif": "gif",
    "image/heic": "heic",
    "image/jpeg": "jfif jpe jpeg jpg",
    "image/png": "png",
    "image/svg+xml": "svg",
    "image/webp": "webp",
    "text/html; charset=utf-8": "htm html",
    "video/mp4": "m4v mp4",
    "video/quicktime": "mov",
    "video/webm": "webm",
  }).flatMap(([type, extensions]) => extensions.split(" ").map((extension) => [extension, type])),
);

/** These equal the policies of `ContentSender`. */
const PDF_POLICY = "script-src 'none'; frame-ancestors 'self'";
const SANDBOX_POLICY =
  "sandbox; default-src 'none'; img-src data:; style-src 'unsafe-inline'; frame-ancestors 'self'";

/** @param {boolean} isPdf */
export function getContentPolicy(isPdf) {
  return isPdf ? PDF_POLICY : SANDBOX_POLICY;
}

/**
 * @param {[string, string][]} storedHeaders
 * @param {FileVersion} entry
 * @param {string} [diskName] absent for a thumbnail, whose type does not depend on it
 * @returns {[string, string][]}
 */
export function relabelHeaders(storedHeaders, { revision, contentVersion }, diskName) {
  const headers = new Headers(storedHeaders);
  headers.set("ETag", `"${contentVersion}"`);
  headers.set("Hometree-Revision", String(revision));
  if (diskName === undefined) return [...headers];
  // The header ends with the percent-encoded name.
  const disposition = `inline; filename*=UTF-8''${encodeURIComponent(diskName.toWellFormed())}`;
  const [oldExtension, extension = ""] = [headers.get("Content-Disposition"), disposition].map(
    (value) => /\.(\w+)$/.exec(value ?? "")?.[1]?.toLowerCase(),
  );
  headers.set("Content-Disposition", disposition);
  if (extension !== oldExtension) {
    headers.set("Content-Type", MEDIA_TYPES.get(extension) ?? "application/octet-stream");
    headers.set("Content-Security-Policy", getContentPolicy(extension === "pdf"));
  }
  return [...headers];
}
