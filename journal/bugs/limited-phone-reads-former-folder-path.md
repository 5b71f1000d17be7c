# A limited phone read its album's former path

- **Found by** the independent test of clients and connectors.
- **Symptom.** The history of a shared album named the private folder from which it had been moved, under that folder's current name.
- **Cause.** `ScopedView.restrictRevisions` filtered the paths in links, but not those in a folder's own revisions.
- **Fix.** Both pass the same filter.
- **Cost.** A limited phone sees fewer revisions of its top folders.
- **Test.** `ScopeTest.historyOfAFolderOmitsPathsOutsideTheScope`.
