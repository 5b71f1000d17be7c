# Pairing with a linked directory granted nothing after it had moved

- **Found by** the review of the grants through albums.
- **Symptom.** `/Album/Trip` moved to another volume. `lan pair --folder /Album/Trip`, which the manual gives as the remedy, succeeded, and the phone saw no file.
- **Cause.** Such a grant holds only while the album lists the directory. `Scope` decided that as for a grant of the whole album, which omits a directory that has only inherited its link.
- **Fix.** That test now accepts inherited links and tags. They cannot widen the grant, which names the directory by its own ID.
- **Test.** `ScopeTest.directoryThatInheritedItsLinkIsGrantedWhenItIsNamedThroughTheAlbum`.
