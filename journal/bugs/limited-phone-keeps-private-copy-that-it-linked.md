# A limited phone kept a private copy that it linked

- **Found by** the author of the restrictions on inherited links.
- **Symptom.** A phone linked or tagged a copy that it saw only by an inherited link. It still read the copy after that was rewritten.
- **Cause.** An edit grants the entry on which it was made, and no record said that a limited phone had made it.
- **Fix.** If the file is not in the phone's folders without inheritance by content, the edit is stored with a `ContentBinding`, and grants only that content.
- **Rejected.** Refusing such edits would also refuse them for every file that has moved to another volume.
- **Cost.** One more record for such an edit, and a second evaluation of the folders when a limited phone edits a file that has an edge.
- **Tests.** `ScopeTest.linkOfALimitedClientGrantsNoMoreThanTheLinkThroughWhichItSawTheFile`, and the case of this name for the API.
