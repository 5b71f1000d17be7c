# Writes to other files failed the reads in progress

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** After 16,384 alternating writes to recently read files, the read of an unchanged file failed with `revision_changed`.
- **Cause.** `InodeWatches` read its queue only when a status was requested. An overflow counts as a write to every watched file.
- **Fix.** A thread drains the queue, at most every 5 ms. An overflow, which now needs that many writes while the thread does not run, still counts as a write: the lost event could be one.
- **Cost.** One thread, which sleeps while no watched file is written.
- **Test.** `InPlaceWriteTest.manyWritesToOtherWatchedFilesKeepTheVersionAndItsReaders`.
