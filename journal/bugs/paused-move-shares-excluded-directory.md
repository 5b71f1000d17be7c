# A move that stalls shares an excluded directory

- **Found by** the independent test of the fixes for leaks. Version 0.4.0 has it too.
- **Symptom.** If `mv` of an excluded directory to a nested disk stalls for some seconds, every file of it is shared, and stays so.
- **Cause.** `PendingRelaxations` takes two equal counts, 2 s apart, for the end of a copy, also while the target is smaller than its source. A target that the tree lists is no longer a possible match.
- **Fix.** Open.
- **Test.** `paused_move_shares_excluded_directory.py`, an expected failure.
