# A drive's earlier host outranked a later scan, and unrelated files were merged

**Found by** the independent check of clients' histories.

**Symptom.** A host whose clock was an hour ahead recorded edits on a drive, which left before its bundle was rewritten. The next host recorded another edit, a deletion, a rename and a new file at the old name.
After their sync the folder went back to the first host's state, and the renamed file was merged with the new one. When the drive returned, one of the two had the tags of both.
A random run showed such a regression twice with correct clocks and three hosts.

**Cause.** Timestamps do not order the scans of unsynced hosts, and a host that closes a conflict gives an old state a new timestamp. `ForkRepair` took each winner for the latest state, and merged the records that then shared a name.

**Fix.** `OutdatedWinnerRepair` runs first. With the drive attached, it rewrites a losing revision that has the path, size and mtime of a file if the winner does not.
Without the drive, the host with the latest complete scan rewrites the revisions that it observed.

**Cost.** One `stat` for each leaf of a conflicted file on a portable drive, when another host's scan arrives. The outdated winner is listed until the repair, which waits for that host's next probe.

**Open.** If the attached drive's file matches no revision, because it was deleted or has changed again, it is still merged with a later file at the winner's path. Records that arrive during a pass can be merged before the repair too.
Preferring a losing deletion would delete the ID of a file that a later host saw return and that was edited since.

**Failed attempt.** Repairing only at the start of a full pass was too late on real processes, where a read starts a partial pass before it.

**Test.** `OutdatedWinnerTest`, with an expected failure for a file that matches no revision.
