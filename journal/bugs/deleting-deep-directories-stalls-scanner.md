# Deleting 1,900 nested directories stalled the scanner

**Found by.** The independent test of the core.

**How it showed.** The volume's tree stayed outdated for more than a minute.

**Cause.** Each notified directory was absent and queued its parent, and so on to the root. With a path lookup for each, that is cubic in the depth.

**Fix.** `NameChecker` examines an absent directory once.

**Cost.** None.

**Test.** `WatcherTest.deletedChainOfDirectoriesTakesLinearWork`.
