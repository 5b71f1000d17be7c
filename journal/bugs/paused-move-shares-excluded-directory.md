# A move that stalls shares an excluded directory

- **Found by** the independent test of the fixes for leaks. Version 0.4.0 has it too.
- **Symptom.** If `mv` of an excluded directory to a nested disk stalls for some seconds, every file of it is shared, and stays so.
- **Cause.** `PendingRelaxations` takes two equal counts, 2 s apart, for the end of a copy, also while the target is smaller than its source. A target that the tree lists is no longer a possible match.
- **Fix.** A copy that is smaller than its source and has only its files counts as a stalled move for 10 minutes, and holds up no scan meanwhile. Once complete, it waits four times its longest stall: without that, a stall between the last file and the deletion still shared it. A deliberate copy of a part of the directory to a nested disk is therefore listed 10 minutes late.
- **Test.** `paused_move_shares_excluded_directory.py`.
