# A rescan failed when its scanner was replaced

**Found by.** The independent review of the volume fixes.

**How it showed.** With two portable drives at one mount point, `volume rescan` sometimes got 507 and advised a restart, although the volume was being scanned.

**Cause.** The drive locator and `volume edit` close a scanner and start another. A rescan that waited for the closed one reported its end as a failure. The locator does that when it sees the marker only at its second look.

**Fix.** `AttachedVolumes.rescan` continues with the new scanner.

**Cost.** None.

**Test.** `RestartedScannerTest`.
