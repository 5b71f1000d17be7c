# A limited phone's `under:` was empty without a warning

**Found by** the review of the fixes for content.

**Symptom.** On a phone that was limited to a virtual folder, `under:/Devices/nas` found nothing and gave no reason.

**Cause.** That phone [may not test disk paths](limited-phone-reads-disk-paths.md), so the result is right. Its searches had no warnings, because most depend on entries outside its folders.

**Fix.** A path that the phone cannot list gets the warning of an unknown directory, whether or not it exists.

**Cost.** None measured.

**Test.** `ScopeTest.searchWarnsEquallyOfAbsentPathsAndPathsOutsideTheScope`.
