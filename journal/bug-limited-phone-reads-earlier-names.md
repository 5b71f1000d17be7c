# A limited phone read the earlier names of a file

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** The history of a file showed the names that it had before it was renamed and shared.
- **Cause.** `ScopedView` filtered only the revisions of links and folders.
- **Fix.** Of a disk entry's own revisions, a limited client gets only the current one.
- **Still open.** A file of an album or rule folder reveals its path on the disk, through `path`, the stored tree and `path:` searches. Phones key their pins by that path, and their stored tree derives it from a table of directories. No redaction was built.
- **Tests.** `ScopeTest.historyOfAFileOmitsItsEarlierNames`. `pathOfALinkedFileOmitsDirectoriesOutsideTheScope` is expected to fail.
