# A limited phone's tag removal missed a copy with another spelling

**Found by** the review of the fixes for content.

**Symptom.** Two compared copies had the tags `Beach` and `beach`. A phone that was limited to the folder `tag:beach` removed the tag, and the folder then listed the other copy.

**Cause.** `ScopedView.listOmittedCopies` compared the field exactly, although tags ignore case.

**Fix.** It compares folded fields.

**Cost.** None measured.

**Test.** `ScopeTest.omittedCopiesIncludeThoseWithAnotherSpellingOfATag`.
