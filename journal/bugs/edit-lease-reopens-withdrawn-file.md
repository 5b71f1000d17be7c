# A limited phone regained a file that had changed outside its folders

**Found by** the independent review of the phone's fixes.

**Symptom.** A tablet removed the tag of its folder from a file. The owner then tagged the file as private and rewrote it. For an hour, any client with the same folders could deliver an edit that removed that tag and restored the other, and read the new text. Version 0.2.0 refused this.

**Cause.** `EditLeases` was keyed by the grant, which clients can share, and ignored what happened to the file afterwards.

**Fix.** A lease belongs to one client, and holds only while the file's revision, path and annotations are as that client's last edit left them. It also covers the rules of the client's folders, because a narrowed rule could otherwise be satisfied by a further edit, and the subtree of a directory.

**Cost.** Each edit of a leased directory reads its subtree.

**Test.** `OfflineApiTest.clientWithEqualFoldersCannotEditAFileThatAnotherMovedOut`, `changeOfARuleEndsTheLease`, `limitedClientMovesADirectoryBetweenAlbumsUnlessItsSubtreeChanged` and `limitedClientCannotRegainAFileThatChangedOutsideItsFolders`.
