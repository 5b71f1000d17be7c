# `history` omitted a folder's first rule

- **Found by** the independent test of the tree and its rules.
- **Symptom.** After one edit, the first rule and grouping were shown nowhere.
- **Cause.** They are part of the folder's own revision, and were left out once a property had replaced them.
- **Fix.** They are shown with "initially".
- **Test.** `cases/rules/history_omits_first_rule_of_folder.py`.
