# The hard links of a retired device counted twice

**Found by** a tester of the web page, in Chromium.

**Symptom.** Its total grew when it was retired.

**Cause.** Shared storage was determined only for the files of active devices.

**Fix.** It is determined for those of retired devices too, among themselves.

**Test.** `ReportTest.countsTheHardLinksOfARetiredDeviceOnce`.
