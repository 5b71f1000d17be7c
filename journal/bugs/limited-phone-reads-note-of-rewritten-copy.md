# A limited phone read the notes of a rewritten private copy

- **Found by** the audit of the limits that the project had admitted.
- **Symptom.** A form shared its annotations with a private copy. After that was filled in, a note on it appeared on the phone's blank form.
- **Cause.** Two copies stay one component after their contents differ.
- **Fix.** `WithheldAnnotations`: a limited client does not get a note, tag or rating that was written on an existing file outside its folders with other content. That covers details, history, its stored tree and searches.
- **Rejected.** Detaching the two at the edit gives the values new revisions, so edits with an earlier base fail. It would also separate a saved file from its kept original.
- **Limit.** A display name is still shared. Once the private copy is deleted, its annotations are inherited, as after a move and a save.
- **Test.** `ScopeTest.annotationsOfARewrittenCopyOutsideTheScopeAreWithheld` and `limited_phone_reads_note_of_rewritten_copy.py`.
