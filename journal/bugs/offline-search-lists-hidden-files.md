# A phone's offline search listed hidden files and ignored display names

**Found by** the independent test of the page.

**Symptom.** Offline, a search listed hidden files and the content of hidden directories, and missed a file's display name.

**Cause.** It scanned the listings of `/Devices`, which mirror the disks.

**Fix.** The scan also collects the paths of hidden entries, and omits what lies below them. An entry's summary holds its display name, which the scan matches and shows.

**Cost.** Every search parses the chunks that have a hidden entry.

**Test.** `PhoneTreeIT.offlineSearchOmitsHiddenEntriesAndUsesDisplayNames`.
