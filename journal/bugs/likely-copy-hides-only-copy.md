# Equal samples counted as a copy and hid a file

**Found by.** The independent test of disks and copies.

**Symptom.** A drive had an earlier version of a database, and was unplugged before its digest was read. `copies:1` omitted the laptop's file, and a search listed one of the two.

**Cause.** Groups were formed by size and samples unless two digests disagreed. Only reads and `match` asked whether a group was confirmed.

**Fix.** A group has only equal digests, or the names of one inode with one holder and mtime. Every user of groups, the page's stored tree included, therefore gets the same strength. Likely copies are reported as uncompared. See [the decision](../proved-copies.md).

**Test.** `likely_copy_hides_only_copy_from_rules.py`, `ReportTest.equalSamplesAddNoCopyAndHideNoFile`, and `ReferenceCopies` in `TreePropertyTest`, which had the same mistake.
