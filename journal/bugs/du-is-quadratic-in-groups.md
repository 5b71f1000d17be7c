# `du` was quadratic in the groups of a folder

**Found by** the independent test of limits.

**Symptom.** `du` of a folder with 7,000 day groups, or of `/`, took 20 to 30 s.

**Cause.** It resolved each group by its path, which built and compared the names of all sibling groups.

**Fix.** It walks the locations that the parent's listing returns.

**Test.** `HeapBoundsTest.diskUsageAllocatesInProportionToTheGroups`.
The finder's script, `du_of_folder_grouped_by_day_takes_half_a_minute`, depends on the processor and is not in the repository. It held in one run after the fix.
