# An unrelated volume inherited the exclusions of a removed one

- **Found by** the review of the regressions against 0.4.0.
- **Symptom.** A directory that was added under a removed volume's name did not list its `2020`, because the former had excluded one.
- **Cause.** The name and the host alone made it a replacement.
- **Fix.** A root that has entries of its own, and none that the removed volume listed, inherits only what its fingerprints confirm. An empty root still inherits, since a restore may follow.
- **Test.** `ExcludedDirectoryTest.volumeWithTheNameOfARemovedOneInheritsOnlyIfItResemblesIt`.
