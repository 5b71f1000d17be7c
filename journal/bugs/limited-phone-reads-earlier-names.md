# A limited phone read the earlier names of a file

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** The history of a file showed the names that it had before it was renamed and shared.
- **Cause.** `ScopedView` filtered only the revisions of links and folders.
- **Fix.** Of a disk entry's own revisions, a limited client gets only the current one.
- **Test.** `ScopeTest.historyOfAFileOmitsItsEarlierNames`.
