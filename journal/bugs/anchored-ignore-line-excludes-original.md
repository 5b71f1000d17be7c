# An ignore line for a deleted copy left out the original

- **Found by** the independent review of the access and sync fixes.
- **Symptom.** `Photos/.hometreeignore` had `/Old laptop/Photos/2019`. After `Old laptop` was deleted, `Photos/2019` left the tree. Version 0.2.0 kept it.
- **Cause.** Since the [fix for moved drives](moved-drive-shares-ignored-directory.md), `LineCorrector` read every anchored line with the directory's name as a former absolute path.
- **Fix.** That reading needs a first name like those of Unix roots: lowercase, with no space.
- **Limit.** `/backup/Photos/2019` can mean either. While `Photos/backup` does not exist, `2019` is left out with a warning, because a published file cannot be recalled.
- **Test.** `IgnoreRulesTest.anchoredPatternOfADeletedCopyDoesNotIgnoreTheOriginal`.
