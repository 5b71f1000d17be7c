// The types of what a paired phone stores.

/** The type of the values of each object store. */
interface Stores {
  state: string | number;
  /** Compressed JSON, by hash. */
  chunks: ArrayBuffer;
  outbox: Omit<QueuedEdit, "deliveryId"> & { deliveryId?: string };
  /** `syncMillis` is that of the manifest on which the pin was last planned completely. */
  pins: Pin & {
    queuedCount: number;
    pathIds?: string[];
    syncMillis?: number;
  };
  /** Null records that a picture has no thumbnail. file-pieces.js describes the compound keys. */
  files: StoredFile | null;
}

/** A thumbnail has its bytes inline, and so has a file that version 0.3.0 or an earlier one stored. */
type StoredFile = { headers: [string, string][] } & (
  { blob: Blob } | { contentKey: string; size: number }
);

type PinTarget = Pick<Pin, "path" | "thumbnails" | "entryId">;
type PinDownload = { entry: StoredEntry; operations: string[]; missingBytes: number };
type FileVersion = Pick<StoredEntry, "id" | "revision" | "contentVersion">;

/** The device's manifest, and in camel case the circumstances of its sync. */
interface Manifest {
  entry_chunks: ChunkReference[];
  /** By the first ID of a range of containers, the chunk that maps their IDs to paths. */
  path_chunks: Record<string, string>;
  /** Likewise for the annotations of disk entries. Absent until the first sync after an upgrade. */
  details_chunks?: Record<string, string>;
  folding_chunk: string;
  /** The snapshot is at least as new as this token, and as the device was at `syncMillis`. */
  sessionToken: string | null;
  /** The snapshot is no newer than this token. */
  coveringToken: string | null;
  syncMillis: number;
  /** The queued edits that were delivered before the sync. Absent in a manifest of 0.2.0. */
  includedSequences?: number[];
  derivationMillis: number;
  deviceName: string;
  isReadOnly: boolean;
  isScoped: boolean;
}

/** `path` and `offset` locate the chunk's first entry; `canonical` is true if any of its runs is. */
type ChunkReference = { hashes: string[]; path: string; offset: number; canonical?: boolean };
type DictionaryColumn = { values: string[]; indexes: number[] };
type IdColumn = { streams: DictionaryColumn; sequences: number[] };

/** Consecutive entries of one listing. `count` may reach into the following chunks. */
interface Run {
  path: string;
  count: number;
  directory_count?: number;
  subfolder_count?: number;
  canonical: boolean;
}

/** What a listing has of an entry's details. If `oversized`, they are only in `details_chunks`. */
type Summary = Partial<Details> & {
  oversized?: boolean;
  hidden?: boolean;
  display_name?: string;
  folded_display_name?: string;
};

interface ChunkColumns {
  runs: Run[];
  /** In a patch: triples of a part, the entries to skip in it, and the entries to take from it. */
  copies?: number[];
  names: string[];
  folded_names: Record<number, string>;
  types: DictionaryColumn;
  /** Absent until the first sync after an upgrade. */
  kinds?: DictionaryColumn;
  devices: DictionaryColumn;
  ids: IdColumn;
  revisions: IdColumn;
  /** Absent until the first sync after an upgrade. */
  content_versions?: IdColumn;
  containers: IdColumn;
  sizes: number[];
  copy_counts: number[];
  modified: number[];
  /** The milliseconds beyond `modified`. Absent until the first sync after an upgrade. */
  modified_millis?: number[];
  taken_offsets: number[];
  details: Record<number, Summary>;
  isExpanded?: boolean;
}

interface StoredEntry extends Entry {
  parentPath: string;
  /** Absent if the device listed the entry. */
  contentVersion?: string | null;
  /** The directory of an entry of a virtual folder. Absent if the device listed the entry. */
  containerId?: string | null;
  /** In `listedEntries`, the `syncMillis` of the manifest that was current for the listing. */
  syncMillis?: number;
  details?: Summary;
}

/** A chunk's matches that are not hidden themselves, and the paths of all its hidden entries. */
interface SearchResult {
  entries: StoredEntry[];
  hiddenPaths: string[];
}

/** Yields the matching entries of a chunk, or some entries or all sort values of one of its runs. */
type ScanTask = { hashes: string[] } & (
  | { words: string[]; includesFolders: boolean }
  | { path: string; indexes: number[] }
  | { path: string; sort: string }
);

/** The keys of consecutive entries, most significant first. `streamIndexes` refer to `streams`. */
interface SortKeys {
  values: Float64Array;
  millis: Uint16Array;
  streamIndexes: Uint32Array;
  sequences: Uint32Array;
  streams: string[];
}

/** A listing in one order. */
interface EntryRows {
  count: number;
  readEntries(start: number, end: number): Promise<StoredEntry[]>;
  findIndex(id: string): Promise<number>;
}

interface QueuedEdit {
  sequence: number;
  deliveryId: string;
  name: string;
  request: Changes & {
    action: "annotate" | "link" | "unlink" | "create_folder";
    id?: string;
    folder?: string;
    folder_id?: string;
    base_revisions?: string[];
    base_deliveries?: string[];
  };
  /** What the folder of a link shows until the next sync. */
  entry?: StoredEntry;
  deliveredMillis?: number;
  /** Why the device refused it. */
  error?: string;
}

type NewEdit = Omit<QueuedEdit, "sequence" | "deliveryId">;

/** An element of `edits` in `POST /v1/edits`. */
type AnnotationEdit = Changes & { id: string; base_revisions: Record<string, string | null> };

/** TypeScript's libraries for windows and for workers exclude each other. */
interface WorkerScope {
  registration: ServiceWorkerRegistration;
  clients: { claim(): Promise<void> };
  skipWaiting(): Promise<void>;
  addEventListener(type: string, listener: (event: WorkerEvent) => void): void;
}

interface WorkerEvent {
  request: Request;
  waitUntil(promise: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

type ScriptUrlPolicy = { createScriptURL(text: string): string };

interface Window {
  trustedTypes?: { createPolicy(name: string, policy: ScriptUrlPolicy): ScriptUrlPolicy };
}
