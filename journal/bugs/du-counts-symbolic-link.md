# `du` of a symbolic link counted a file

**Found by** the independent test of the clients.

**Symptom.** `du` of a link showed one file with the length of its target, while `du` of its directory showed none.

**Cause.** `DiskUsage` took every entry but a directory for a regular file.

**Fix.** It tests the type.

**Cost.** None.

**Test.** `ReportTest.measuresDevicesDirectoriesAndFiles`.
