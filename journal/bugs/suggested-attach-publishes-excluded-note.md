# `missing attach --suggested` published the note of an excluded file

- **Found by** the independent test of exclusions and access.
- **Symptom.** A shared namesake received the note.
- **Cause.** `Suggestions` treated an excluded entry as any missing one.
- **Fix.** Its suggestions are never unambiguous, so only a person attaches them.
- **Test.** `suggested_attach_publishes_note_of_excluded_file.py`.
