# A phone listed the notes of an excluded directory

- **Found by** the independent test of exclusions and access.
- **Symptom.** A phone that was paired with the host saw the names and notes under "Missing".
- **Cause.** What is withheld depended on the answering device, and not on the client.
- **Fix.** Missing entries, conflicts and components use a guest's view for every client but the owner. A guest cannot attach or dismiss a withheld entry.
- **Test.** `phone_lists_notes_of_excluded_directory.py`.
