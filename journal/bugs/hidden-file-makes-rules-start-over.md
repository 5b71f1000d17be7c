# With one hidden file, a comparison of copies made every rule start over

**Found by.** A developer, reading what a phone's poll depends on.

**Symptom.** In a household with a hidden file, every rule folder was evaluated for all files whenever 1 in 256 rows had been regrouped since it was last read.

**Cause.** A hidden file hides its copies, so `RuleMatches` made each rule depend on all groups of copies.

**Fix.** A rule that does not test copies depends only on the members of the groups that have a hidden file. The others share one list of the regrouped rows.

**Test.** `RegroupedCopiesTest`.
