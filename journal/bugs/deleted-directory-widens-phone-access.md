# Deleting a granted directory gave a phone its private copy

- **Found by** the independent test of clients and connectors.
- **Symptom.** A phone was limited to a tagged directory. After that was deleted, the phone read a private copy of it on another volume, with a file that it had never had.
- **Cause.** `Scope` resolved the granted ID along the edges that carry annotations.
- **Fix.** A grant of a directory applies only to the record with that ID. Likewise, an album grants a linked directory only if the link is on that directory's own record.
- **Cost.** After a granted directory moves to another volume, the phone must be paired again. A linked one must be [linked again](relinked-directory-withheld-from-phone.md).
- **Limit.** A single file that inherits a link or tag is listed for a phone with that album or rule folder [while it has the same content](limited-phone-reads-rewritten-copy-of-deleted-file.md).
- **Tests.** `ScopeTest.grantOfADeletedDirectoryDoesNotFollowItsAnnotations` and `linkThatAnotherDirectoryInheritsGrantsItOnlyAfterADetachment`.
