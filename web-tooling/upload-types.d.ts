// The types of the page's directory upload/.

/** A file that waits for its upload, as IndexedDB stores it. */
interface UploadItem {
  key: string;
  /** Shared by the files that were picked together. */
  batch: string;
  directory: string;
  name: string;
  size: number;
  modified: string;
  /** Null if the browser has not stored it. */
  content: Blob | null;
}

interface UploadOutcome {
  status: "created" | "unchanged" | "incomplete" | "digest_needed";
  offset: number;
  /** Where the file is stored, once it is. */
  path: string;
  sha256: string;
}

interface UploadVersion {
  version: string;
  path: string;
  size: number;
  replaced: string;
}

interface Responses {
  versions: { entries: UploadVersion[]; next_cursor: string | null };
}
