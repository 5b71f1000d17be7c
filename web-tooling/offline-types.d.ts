// The types of what a paired phone stores.

/** The type of the values of each object store. */
interface Stores {
  state: string | number | ArrayBuffer;
  /** See tree-store.js. */
  chunks: ArrayBuffer | string;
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
  { blob: Blob } | { bytes: ArrayBuffer } | { contentKey: string; size: number }
);

type PinTarget = Pick<Pin, "path" | "thumbnails" | "entryId">;
type PinDownload = { entry: StoredEntry; operations: string[]; missingBytes: number };
type FileVersion = Pick<StoredEntry, "id" | "revision" | "contentVersion">;

interface QueuedEdit {
  sequence: number;
  deliveryId: string;
  name: string;
  request: Changes & {
    action: "annotate" | "link" | "unlink" | "create_folder";
    id?: string;
    folder?: string;
    folder_id?: string;
    seen_ancestor?: { id: string; path: string };
    base_revisions?: string[];
    base_values?: BaseValue[];
    edited_at?: string;
    base_deliveries?: string[];
    base_changes?: string[];
    folder_delivery?: string;
    folder_revisions?: string[];
  };
  /** The changes that `request` refers to and that the edits which it names have written. */
  ownChanges?: string[];
  deliveredMillis?: number;
  /** The changes with which each member has applied it. */
  receipts?: { first: string; last: string }[];
  isReplicated?: boolean;
  /** Those of `receipts` that two members held. Earlier releases did not store them. */
  replicatedReceipts?: QueuedEdit["receipts"];
  /** Why the device refused it. */
  error?: string;
}

/** What a base revision held. A removal has no `value`. */
interface BaseValue {
  revision: string;
  field: string;
  millis: number;
  value?: string;
}

/** A write of the outbox that has `added` has no other member. */
interface OutboxChanges {
  added?: Omit<QueuedEdit, "sequence">[];
  replaced?: Stores["outbox"][];
  deletedSequences?: number[];
  /** Replaces each remaining edit for which it returns another object. */
  updateEdit?: (edit: Stores["outbox"]) => Stores["outbox"];
  /** By key, the values of the object store "state" that the same transaction writes. */
  state?: Record<string, string>;
}

/** What the conversion of a write into queued edits reads. */
interface EditedEntries {
  loadDetails(target: Query): Promise<Details>;
  findFolderDelivery(path: string): string | undefined;
}

type NewEdit = Omit<QueuedEdit, "sequence" | "deliveryId">;

/** An element of `edits` in `POST /v1/edits`. */
type AnnotationEdit = Changes & { id: string; base_revisions: Record<string, string | null> };

/** TypeScript's libraries for windows and for workers exclude each other. */
/** As in `GET /v1/lan/members`. */
interface StoredMember {
  id: string;
  urls: string[];
  token: string;
}

interface WorkerScope {
  registration: ServiceWorkerRegistration;
  clients: { claim(): Promise<void> };
  skipWaiting(): Promise<void>;
  addEventListener(type: string, listener: (event: WorkerEvent) => void): void;
}

interface WorkerEvent {
  request: Request;
  addRoutes?(routes: object[]): Promise<void>;
  waitUntil(promise: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

type ScriptUrlPolicy = { createScriptURL(text: string): string };

interface Window {
  /** Of js-sha256. */
  sha256: { create(): { update(bytes: Uint8Array): void; hex(): string } };
  trustedTypes?: { createPolicy(name: string, policy: ScriptUrlPolicy): ScriptUrlPolicy };
}
