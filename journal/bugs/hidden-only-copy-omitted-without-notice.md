# Hidden files with one copy were silently left out

**Found by** the independent test of everyday use.

**Symptom.** `find copies:1` printed nothing for the only copy in a hidden directory.

**Cause.** Every rule omits hidden files, and nothing counted them.

**Fix.** A rule with `copies:` warns if hidden files match. The page's "Files on one device only" includes them.

**Cost.** The first page of such a rule evaluates a second one. Not measured.

**Test.** `RuleWarningsTest.countOfCopiesSaysThatItLeavesOutHiddenFiles`.
