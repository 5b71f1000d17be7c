# Versions reveal the names of application state

- **Found by** the independent test of the fixes for leaks. Version 0.4.0 has it too.
- **Symptom.** On a managed volume with `--no-include-credentials`, other members list the files of a browser's profile and of a home's `Library` once their parent is deleted.
- **Cause.** `DisplacedFileFilter` reads ignore files at the version's path, but looks for the signatures of a profile or a home only at the former path.
- **Fix.** It also applies the signatures at the version's path, unless an ignore file includes the entry.
- **Test.** `versions_reveal_application_state.py`.
