# A file name with a colon was an invalid rule

- **Found by** the independent test of the tree and its rules.
- **Symptom.** A search for `rent jan:feb.pdf` was refused.
- **Cause.** Any lower-case word before a colon was taken for a misspelled key.
- **Fix.** A text that looks like a file name is searched as one. If nothing matches, a rule warning names the word and the valid keys.
- **Test.** `cases/rules/file_name_with_colon_is_invalid_rule.py`.
