# A browser that evicts the page's storage loses pending edits (partly open)

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** Edits that are still "Pending" vanish with the page's storage, or stay under a former address of the device.
- **Cause.** The only copy was in IndexedDB.
- **Fix.** `outbox-store.js` keeps up to 2 million characters of undelivered edits in `localStorage` too, and restores those that the outbox lacks. Their delivery IDs stay, so none is applied twice.
  That covers a browser that evicts or discards only the database. The test clears it through the DevTools protocol; no real eviction was provoked.
- **Open.** A browser that deletes all of an origin's storage leaves a page nothing to restore from, and a new address is another origin. The page requests persistent storage and says if that was denied.
  Refusing offline edits in that case would end them in most ordinary tabs, and exporting the queue to a file is a new feature.
- **Cost.** The undelivered edits are read and written again after each change of the queue.
- **Test.** `PhoneEvictionIT`. The tests that clear all storage, fill `localStorage` or change the port are expected to fail.
