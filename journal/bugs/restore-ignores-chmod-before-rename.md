# A restore ignores a chmod that came with a rename

- **Found by** the independent test of the fixes for leaks. Version 0.4.0 has it too.
- **Symptom.** A file that was made private and renamed while its device was stopped is restored readable by all, if another file has its size.
- **Cause.** `EntryRecorder.mayHaveRestrictedCopy` takes the property `sha256` for the sign of a backup. A compared file has its digest in `fingerprint` instead.
- **Fix.** Either property counts. A rename also records the mode of a file that has a recorded one, so a `chmod` back to 644 is no longer restored as 600.
- **Test.** `restore_ignores_chmod_before_rename.py`. `InPlaceWriteTest.permissionsThatChangeWithoutANewVersionAreRecorded`.
