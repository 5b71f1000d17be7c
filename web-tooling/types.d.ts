// The types that the web page's JSDoc comments use. The API's are the used parts of openapi.yaml.

type Child = Node | string | false | null | undefined | Child[];
type Attributes = Record<
  string,
  string | number | boolean | undefined | ((event: never) => unknown)
>;
type Query = Record<string, string | number | boolean | undefined>;

type RequestOptions = {
  query?: Query;
  body?: BodyInit;
  headers?: Record<string, string>;
  signal?: AbortSignal;
  cache?: RequestCache;
  /** The caller dispatches the event `write` itself. */
  isSilent?: boolean;
  /** A change of the member does not abort it at once. */
  isUnrepeatable?: boolean;
  /** The request changes nothing. By default, that holds only for GET. */
  isRead?: boolean;
};
/** Resolves to a successful response; rejects with an ApiError, or the abort reason of `signal`. */
type Transport = (method: string, operation: string, options: RequestOptions) => Promise<Response>;

/** What is listed: exactly one member is set. */
type Source = { path?: string; rule?: string };
/** Whose details are shown: exactly one member is set. */
type Target = { path?: string; id?: string };
type ListingQuery = Source & { sort: string; order: string };
type ViewSettings = {
  sort: string;
  order: "asc" | "desc";
  view?: "list" | "grid";
};

/** An entry, and the index at which it was last seen. */
type Anchor = { id: string; index: number };
/** `pivotTop` is the distance of the first anchor, or else of index 0, from the top of the viewport. */
type ViewPosition = { anchors: Anchor[]; pivotTop: number; selectedIds: string[] };

type Changes = {
  set?: Record<string, string | number | null>;
  add_tags?: string[];
  remove_tags?: string[];
};
/** Sends one edit and reloads the entry. `isSaved` is false if a base revision was outdated. */
type ApplyEdit = (
  changes: Changes,
  getBaseRevisions?: () => Record<string, string | null>,
) => Promise<{ isSaved: boolean; isMissing: boolean; details: Details }>;

interface Responses {
  "archive/summary": {
    file_count: number;
    byte_count: number;
    unavailable: { device: string; file_count: number }[];
  };
  cache: CacheSettings;
  clutter: { patterns: { pattern: string; default: boolean }[] };
  component: Component;
  conflicts: Page<Conflict>;
  devices: { devices: Device[] };
  directories: DirectoryListing;
  du: Usage;
  duplicates: {
    total_count: number;
    redundant_bytes: number;
    uncompared_count: number;
    groups: Copies[];
  };
  "folders/deleted": Page<DeletedFolder>;
  lan: Lan;
  list: EntryPage;
  missing: Page<MissingEntry>;
  backups: { backups: Backup[] };
  "backups/files": { entries: unknown[]; next_cursor: string | null; incomplete: boolean };
  "backups/lost": LostFiles;
  pins: PinReport;
  "recovery-key": RecoveryKeyState;
  relays: { relays: Relay[] };
  remote: PortMapping;
  "sync/metered": MeteredSetting;
  search: EntryPage;
  setup: { name: string; has_service: boolean; enrolment: string | null };
  stat: Details;
  status: Status;
  volumes: { volumes: Volume[]; removed_volumes: Pick<Volume, "id" | "name" | "device">[] };
  whereis: Copies;
}

interface Page<Item> {
  entries: Item[];
  total_count: number;
}

interface EntryPage extends Page<Entry> {
  offset: number;
  months?: MonthCount[];
  clutter_count?: number;
  rule_warnings?: string[];
  /** Whether a phone has searched only its stored names. */
  reference_date?: string;
}

/** `month` is such as 2016-07. */
type MonthCount = { month: string; count: number };

interface RecoveryKeyState {
  fingerprint: string | null;
  announced: { fingerprint: string; device: string }[];
}

interface DirectoryListing {
  parent: string | null;
  directories: { name: string; path: string }[];
  truncated: boolean;
}

interface Entry {
  id: string;
  name: string;
  type: "file" | "directory" | "symlink";
  kind?: "photo" | "video" | "audio" | "document" | "archive" | "code" | "other";
  size: number;
  modified: string;
  taken: string | null;
  revision: string | null;
  device: string | null;
  availability: "local" | "cached" | "online" | "offline";
  /** Added by the page. */
  backup_host?: string;
  path?: string;
  tags?: string[];
  rating?: string;
  copy_count?: number;
  /** Whether this phone has an edit of the entry that is not delivered. */
  pending?: boolean;
}

interface Details extends Entry {
  path: string;
  attributes: Record<string, string>;
  attribute_revisions: Record<string, string>;
  tags: string[];
  links: string[];
  link_folder_ids?: Record<string, string | undefined>;
  conflicts: FieldRevision[];
  history: FieldRevision[];
  taken_source?: "metadata" | "sidecar" | "name" | "modified";
  annotated_copies: {
    id: string;
    path: string;
    tags: string[];
    attributes: Record<string, string>;
  }[];
  rule?: string;
  group_by?: string[];
}

interface FieldRevision {
  field: string;
  value: string | null;
  revision: string;
  device: string;
  timestamp: string;
}

interface Component {
  members: { id: string; path: string | null; live: boolean }[];
  values: (FieldRevision & { side: string })[];
}

interface MissingEntry {
  id: string;
  name: string | null;
  type: Entry["type"];
  last_path: string | null;
  successor_path: string | null;
  reason: "deleted" | "not_shared" | "volume_removed" | "not_transferred";
  values: FieldRevision[];
  suggestions?: MissingSuggestion[];
}

interface MissingSuggestion {
  id: string;
  path: string;
  evidence: ("digest" | "size_and_mtime" | "name" | "position")[];
  unambiguous: boolean;
}

interface DeletedFolder {
  id: string;
  path: string;
  deleted: string;
  device: string;
}

interface Conflict {
  id: string;
  name: string | null;
  path: string | null;
  field: string;
  winner: FieldRevision;
  losers: FieldRevision[];
}

interface Copies {
  match: "likely" | "confirmed";
  size: number;
  file_count: number;
  device_count: number;
  backups?: Entry[];
  other_entries: (Entry & { reason: "shared_storage" | "retired_device" })[];
  entries: (Entry & { verified: string | null })[];
  uncompared_count?: number;
  uncompared_entries?: Entry[];
}

interface Usage extends Page<Entry & { byte_count: number; file_count: number }> {
  uncompared_count: number;
  uncompared_bytes: number;
  byte_count: number;
  file_count: number;
}

interface PinReport {
  /** On a phone: whether a pin has not been compared with the current tree yet. */
  isChecking?: boolean;
  ready: boolean;
  total_bytes: number;
  missing_bytes: number;
  queued_file_count: number;
  pins: Pin[];
}

interface Backup {
  path: string;
  to: string;
  host: string;
  reachable: boolean;
  state: "current" | "incomplete" | "removed";
  keep_days: number;
  file_count: number;
  byte_count: number;
  version_count: number;
  version_bytes: number;
  damaged_count: number;
  expiry_suspended: boolean;
  unaccepted_count: number;
  problem: string | null;
  missing: {
    device: string;
    reachable: boolean;
    file_count: number;
    byte_count: number;
    since: string;
    example_paths: string[];
  }[];
}

interface LostFiles {
  total_count: number;
  byte_count: number;
  entries: (Entry & { has_older_version: boolean; detached_backups: string[] })[];
}

interface Pin {
  /** On a phone: the pinned entry, and where a limited phone lists it if not at `path`. */
  entryId?: string;
  listedPath?: string;
  thumbnails: boolean;
  path: string;
  ready: boolean;
  file_count: number;
  total_bytes: number;
  missing_bytes: number;
  problem: string | null;
  missing: { device: string; file_count: number; bytes: number; error: string | null }[];
}

interface CacheSettings {
  size: number;
  used_bytes: number;
  free_disk_bytes: number;
  pin_budget: number | null;
}

interface Status {
  state: "ready" | "recovering";
  file_count: number;
  scanning: boolean;
  peers: Device[];
  device_name: string;
  tree_digest: string;
  read_only: boolean;
  /** If true, the members that describe the household are absent. */
  scoped: boolean;
  paused: boolean;
  metered?: boolean;
  retired: boolean;
  transfer?: { received_bytes: number; total_bytes: number };
  pending_changes: number;
  missing_programs: { package: string; purpose: string }[];
  errors: string[];
}

interface Device {
  id: string;
  name: string;
  self: boolean;
  retired: boolean;
  cloned: boolean;
  connected: boolean;
  route: string | null;
  added_addresses: string[];
  bytes_sent: number;
  bytes_received: number;
  last_seen: string | null;
  last_error: string | null;
  changes_ahead: number;
  changes_behind: number;
  clock_skew_millis: number;
}

interface Relay {
  url: string;
  address: string;
  state: "unused" | "connecting" | "registered" | "failed";
  device_count: number;
  last_error: string | null;
}

interface PortMapping {
  enabled: boolean;
  phones: boolean;
  state: "off" | "pending" | "mapped" | "failed";
  address: string | null;
  phone_port: number | null;
  error: string | null;
}

interface MeteredSetting {
  mode: "on" | "off" | "auto";
  metered: boolean;
}

interface Volume {
  id: string;
  name: string;
  device: string;
  portable: boolean;
  managed?: boolean;
  path: string | null;
  state:
    | "remote"
    | "waiting"
    | "scanning"
    | "reading_dates"
    | "idle"
    | "unavailable"
    | "old_copy"
    | "failed";
  scanned_count: number;
  known_count: number;
  pending_capture_date_count: number;
  last_scan: string | null;
  errors?: string[];
  include_clutter?: boolean;
  include_credentials?: boolean;
  readable_by?: string[];
  ignored?: { reason: string; description: string; count: number; paths: string[] }[];
}

interface Lan {
  enabled: boolean;
  urls: string[];
  error: string | null;
  shared_authority: boolean;
  clients: {
    name: string;
    device?: string;
    paired_at: string;
    folders: string[];
    read_only: boolean;
    upload?: string | null;
    quota_bytes?: number;
  }[];
  other_clients: Lan["clients"];
  unconfirmed_revocations: { name: string; devices: string[] }[];
}

interface Pairing {
  url: string;
  expires_in_seconds: number;
  qr_code: string[];
  fingerprint: string;
}
