# The base revision of a tag depended on its case

**Found by** the independent test of the core.

**Symptom.** An edit that required `tag:tax` to be absent removed the tag `Tax` instead of failing with 409.

**Cause.** The check read the field as spelled, while the edit folds it.

**Fix.** `AttributeWriter` checks the live spelling.

**Cost.** None measured.

**Test.** `RequestSpellingTest.baseRevisionOfATagIsCheckedInAnyCase`.
