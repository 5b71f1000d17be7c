# A compound extension matched directories

- **Found by** the independent test of the tree and its rules.
- **Symptom.** `ext:tar.gz` listed a directory and a display name with that ending, and `ext:doc*` listed `my.documents.zip`.
- **Cause.** The parser rewrote such an extension to a `name:` term.
- **Fix.** It stays an `ext:` term, which tests as many dot-separated parts of the name on disk as it has. `RuleTest` expected the rewritten form, and now expects this one.
- **Test.** `cases/rules/compound_extension_matches_directories_and_display_names.py`.
