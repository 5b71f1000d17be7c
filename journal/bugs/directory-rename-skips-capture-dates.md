# Photos in a directory that was renamed at once had no capture date

**Found by** the independent test of the core with real files.

**Symptom.** Photos were written into a watched directory, which was renamed within 30 ms. 19 of 90 had their mtime as `taken` until the next full scan.

**Cause.** The read of the date failed at the old path. It was repeated only if the move had been recorded by then.

**Fix.** A pass over notified paths queues the unchanged files whose date is still unread. Before a failed read is judged, pending moves are committed.

**Cost.** An unreadable photo is opened again when it or its directory is notified.

**Test.** `CaptureDateTest.dateIsReadAgainOnceTheMoveOfItsDirectoryIsNotified`.
