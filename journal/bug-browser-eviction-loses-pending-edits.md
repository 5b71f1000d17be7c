# A browser that evicts the page's storage loses pending edits (open)

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** Edits that are still "Pending" vanish with the page's storage, or stay under a former address of the device.
- **Cause.** An offline page can write only to its origin's storage, which a browser evicts as a whole. A second copy there would go with the first.
- **Considered, not built.** The page already requests persistent storage and says if that was denied. Refusing offline edits in that case would end them in most ordinary tabs.
  Exporting the queue to a file is a new feature.
- **Test.** `PhoneEvictionIT`, expected to fail.
