# Hidden files were listed below a linked directory

- **Found by** the independent test of everyday use.
- **Symptom.** An album linked a directory. Its hidden files were listed in the album, copied by `get`, and served to a phone that was limited to the album.
- **Cause.** Only the linked row was tested for `hidden`. Below it, `Navigator` listed directories as it does under `/Devices`, and `Scope` granted every descendant.
- **Fix.** A `Location.OfRow` records whether its listings omit hidden entries, and `Listing.createChild` decides that once for listings and scopes. A directory that is hidden itself is in a folder only
  because the rule has a `hidden:` term, so it omits nothing. `ScopedView` also cuts every listing down to the scope, because a second grant can make the directory reachable at its canonical path.
- **Cost.** While anything is hidden, listing a linked directory tests each of its entries.
- **Later.** [`du` and ZIP selections](hidden-file-in-album-usage-and-selection.md) had the same mistake.
- **Tests.** `ScopeTest.linkedDirectoryOmitsHiddenDescendants` and `grantedDirectoryKeepsItsHiddenEntriesBelowALinkedOne`.
