# A deleted file with a salvaged tag was listed twice as missing

**Found by** the independent test of the folder fixes.

**Symptom.** A device recorded, tagged and deleted a file after a damaged batch of its log. Once a peer had filled that gap, `missing` listed the file twice, with the tag on both.

**Cause.** The salvage's substitute had an anchor, so it was left to the scanner, which has no file to match it with.

**Fix.** A substitute that is not attached is also merged once the originals of all its annotations have arrived.

**Cost.** None measured.

**Test.** `SalvageTest.deletedFileIsMissingOnceAfterTheOriginalOfItsSalvagedNoteArrives`.
