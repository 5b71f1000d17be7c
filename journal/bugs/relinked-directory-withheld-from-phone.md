# A directory that was linked again stayed hidden from a limited phone

- **Found by** the independent review of the access and sync fixes.
- **Symptom.** An album's directory moved to another volume, and left the phone's scope. Adding it to the album again, even after removing it, changed nothing for the phone.
- **Cause.** `Scope.hasInheritedLink` tested which record holds the link. An edit is written to the record that held the field before, which is that of the deleted directory.
- **Fix.** It tests the entry that the person named, from `EditOrigins`.
- **Cost.** One more lookup per linked directory.
- **Test.** `ScopeTest.linkingADirectoryAgainGrantsItAfterItInheritedTheLink`.
