# The scan of a host that could not write was not reconciled

**Found by.** The independent test of the operator's tools.

**How it showed.** A file that only a read-only host had seen stayed listed after its deletion, until the next daily scan.

**Cause.** Other hosts were known by their scan positions, and a host that cannot write the marker has none.

**Fix.** `ForeignEntries` also counts the devices with an attachment record.

**Cost.** None.

**Test.** `MultipleHostsTest.lateScanOfReadOnlyHostIsReconciled`.
