// Compares the receipts of edits with the version vectors that members report.

/** @param {string} id of a change */
export function parseChangeId(id) {
  const [stream = "", sequence] = id.split("-");
  return { stream, sequence: Number(sequence) };
}

/**
 * Returns the greatest of `ids` in each stream, in the order of their last mention.
 * @param {string[]} ids
 */
export function createVector(ids) {
  /** @type {Map<string, number>} */
  const vector = new Map();
  for (const { stream, sequence } of ids.map(parseChangeId)) {
    const greatest = Math.max(sequence, vector.get(stream) ?? 0);
    vector.delete(stream);
    vector.set(stream, greatest);
  }
  return [...vector].map((entry) => entry.join("-"));
}

/** @param {Pick<QueuedEdit, "receipts">[]} edits */
export function listLastReceipts(edits) {
  return createVector(edits.flatMap(({ receipts = [] }) => receipts.map(({ last }) => last)));
}

/**
 * Omits the applications that no second member has confirmed, which a restore may have destroyed.
 * @param {QueuedEdit[]} edits
 */
export function listSecuredChanges(edits) {
  return listLastReceipts(
    edits.map((edit) => ({ receipts: edit.replicatedReceipts ?? edit.receipts })),
  );
}

/**
 * Returns a function that selects the receipts of an edit that `vector` covers.
 * @param {string[]} vector
 */
export function createReceiptFilter(vector) {
  const sequences = new Map(vector.map(parseChangeId).map((id) => [id.stream, id.sequence]));
  return (/** @type {Pick<QueuedEdit, "receipts">} */ { receipts = [] }) =>
    receipts.filter(({ last }) => {
      const { stream, sequence } = parseChangeId(last);
      return sequence <= (sequences.get(stream) ?? 0);
    });
}
