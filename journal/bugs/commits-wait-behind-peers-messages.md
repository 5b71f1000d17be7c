# On a starved device, reads waited for commits that waited for the peers' messages

- **Found by** thread dumps during `experiments/full-size`. For 30 s after a start, reads of a device's changed files timed out after 15 s.
- **Cause.** Such a read needs a commit of the scanner, which queued on the apply thread behind every message of 13 peers. Each of those messages also planned requests. Meanwhile the readers repeated theirs, and each opened another pass.
- **Fix.** At most 64 messages are in the apply thread's queue, and while more wait, none plans requests. Checks of one file that have not started share a pass.
- **Tests.** `InboxTest`, `ScannerLoopTest`.
