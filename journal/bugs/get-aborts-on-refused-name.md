# `get` stopped at a name that its destination refuses

**Found by** the independent test of the mount.

**Symptom.** One name with a colon ended a copy to exFAT, with a message about a temporary file.

**Cause.** The loop continued only after an unavailable file.

**Fix.** A failure of one path is reported with its source and target, the other files are copied, and the exit status is 1.

**Cost.** None.

**Test.** `CommandLineTest.getCopiesTheOtherFilesIfTheDestinationRefusesAName`.
