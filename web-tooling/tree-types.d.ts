// The types of a paired phone's stored tree.

/** See stored-value.js. */
type StoredValue = Uint8Array<ArrayBufferLike>;
type ArrayType<View> = {
  BYTES_PER_ELEMENT: number;
  new (buffer: any, offset: number, length: number): View;
};

/** Immutable values whose keys start with `id`. */
type StoredPart = { id: string; valueCount: number };

/** The rows that a block had gained up to the version vector `vectorId`. */
type StoredSegment = StoredPart & { rowCount: number; vectorId: string };

/** Only a block, or a bucket of annotations, has the optional members. */
interface InventoryPart extends StoredPart {
  digest: string;
  /** Oldest first. */
  segments?: StoredSegment[];
  liveCount?: number;
  /** Whether a segment has an ID that is not live. */
  hasRemovedRows?: boolean;
}

interface Inventory {
  format: number;
  vectors: Record<string, string>;
  /** By the device's keys. */
  parts: Record<string, InventoryPart>;
}

/** The inventory of one whole snapshot, and the circumstances of its sync. */
interface Manifest extends Inventory {
  /** The snapshot is at least as new as this token, and as the device was at `syncMillis`. */
  sessionToken: string;
  /** The snapshot is no newer than this token. */
  coveringToken: string | null;
  syncMillis: number;
  /** The queued edits that the snapshot is known to include. */
  includedSequences: number[];
  deviceName: string;
  isReadOnly: boolean;
  isScoped: boolean;
}

interface DeltaHeader {
  format: number;
  vector: string;
  /** An estimate: the device derives the parts while it sends them. */
  expected_keys: string[];
  /** If true, the later members are absent, and the inventory is no snapshot after this response. */
  partial?: boolean;
  session_token: string;
  /** As in `POST /v1/offline/receipts`. */
  held: string[];
  device_name: string;
  read_only: boolean;
  scoped: boolean;
}

interface TreeStore {
  readValue(key: string): Promise<StoredValue | undefined>;
  /** As `readValue`, for an index, which need not be stored. */
  findIndex(key: string): Promise<StoredValue | undefined>;
  hasIndex(key: string): Promise<boolean>;
  /** As `findIndex`, for a page or a value of the name index, which are in no pack. */
  findRecord(key: IDBValidKey): Promise<StoredValue | undefined>;
  /** Deletes the records whose compound keys start with `prefix`. */
  deleteRecords(prefix: string): Promise<void>;
  /** Stores both atomically. Must copy `inventory` before it returns. */
  writeValues(values: Map<string, StoredValue>, inventory: Inventory): Promise<void>;
  /** Makes the next sync fetch the part of `key` again. */
  reportDamage(key: string): Promise<void>;
}

/** The winning revision of a disk entry. */
interface StoredRow {
  id: string;
  parentId: string;
  revision: string;
  contentVersion: string;
  name: string;
  /** The kind of a file, or the type of another entry. */
  kind: string;
  size: number;
  /** In milliseconds. */
  modified: number;
  /** In seconds of local time. */
  taken: number;
}

type ColumnsName = "numbers" | "names";
/** See `slicePage`. */
type PageColumns = Uint8Array[];
type NumberName = "size" | "modified" | "taken";
/** See key-runs.js. */
type KeyName = NumberName | "name0" | "kind";
type KeyRuns = { words: Float64Array; ends: Uint16Array; count: number };
/** See row-masks.js. */
type Mask = Int32Array<ArrayBuffer>;
/** A row of a segment, and the hash of its name. */
type NameMatch = { index: number; hash: number };

interface NameIndexHeader {
  /** Tells the partitions of this index from those of an earlier or later one. */
  generation: number;
  segmentIds: string[];
  rowCounts: number[];
  /** Of those that are stored. */
  partitionCount: number;
  /** The rows whose stem another row has too. */
  sharedSlots: Mask;
}

type ListedRow = StoredRow & { row: number };
type StoredAnnotations = Partial<Details> & { copy_ids: string[] };
/** `orderId` orders equal names. */
type DisplayName = { name: string; orderId: string };

type RuleValues = { attributes: Record<string, string>; tags: string[] };

/** Has `value`, `pattern` or an inclusive range, as its key needs. */
interface RuleTerm {
  key: string;
  value?: string;
  pattern?: string;
  min?: number;
  max?: number;
  /** Whether it asks for the time up to now. */
  isRecent?: boolean;
}

type RuleExpression = RuleTerm | { operator: "and" | "or" | "not"; operands: RuleExpression[] };

interface ParsedRule {
  expression: RuleExpression;
  /** A term is positive if it is outside every negation. */
  terms: (RuleTerm & { isPositive: boolean })[];
}

/** See the device's `OutlineEncoder`. */
interface Outline {
  /** Each after its descendants. */
  nodes: OutlineNode[];
  scoped: boolean;
  reference_date: string;
  path_folder_ids: string[];
  merging_folder_ids: string[];
  /** The offset before each transition, and then that after the last one. */
  zone_offsets: { transitions: number[]; millis: number[] };
}

/** See the device's `FolderOutline`. */
interface OutlineNode {
  id: string;
  name: string;
  parent_id: string | null;
  members: "none" | "children" | "set";
  revision: string | null;
  device: string | null;
  details?: Partial<Details>;
  /** Of the queued edit that creates this folder. */
  deliveryId?: string;
}

/** An entry as it was reached. It has `node`, `listed` or both. */
interface TreeLocation {
  name: string;
  path: string;
  node?: OutlineNode;
  listed?: ListedRow;
  /** Whether it stands for its copies, as in a virtual folder or a search. */
  isInFolder?: boolean;
  /** Whether its listing, and those below it, leave out hidden entries. */
  omitsHidden?: boolean;
}

interface ListingContents {
  /** By name. */
  subfolders: OutlineNode[];
  /** Ascending. */
  rows: Uint32Array;
  displayNames: Map<number, DisplayName>;
  isDirectory: boolean;
}

interface StoredEntry extends Entry {
  parentPath: string;
  /** Absent unless it is a disk entry. */
  contentVersion?: string | null;
}
