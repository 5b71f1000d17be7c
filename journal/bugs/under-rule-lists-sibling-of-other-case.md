# `under:` listed a sibling directory

**Found by** the independent test of the core.

**Symptom.** `under:…/Photos` listed the files of `photos`.

**Cause.** The parser folded the path, and the lookup then preferred the directory with that exact spelling.

**Fix.** The term keeps its spelling. Folders still merge if their rules differ only in case.

**Cost.** None measured.

**Test.** `SearchTest.underSelectsTheDirectoryWithItsSpelling`.
