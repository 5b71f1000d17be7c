# A phone that was limited to a linked directory read its hidden files

- **Found by** the independent test of phones and access.
- **Symptom.** With `--folder /Album/Trip`, a phone read entries that `/Album/Trip` does not list, and kept them after `folder unlink`.
- **Cause.** The grant held only the directory's ID, as for `/Devices/…/Trip`.
- **Fix.** `GrantedFolder` also holds the virtual folder through which the directory was named, and `Scope` grants it as far as that folder lists it.
- **Cost.** The scope of the whole album is computed too. A pairing of 0.2.0 does not say how its directory was named, and must be repeated.
- **Test.** `OfflineApiTest.grantOfALinkedDirectoryCoversOnlyWhatItsAlbumLists`.
