# A limited phone listed other tags offline

- **Found by** the independent test of phones and the page.
- **Symptom.** Online, a file lacked the tags of a copy that the phone may see.
- **Cause.** `ScopedView` dropped the annotations of all copies if one was outside the scope.
- **Fix.** It merges those of the visible copies, each after its own restriction.
- **Test.** `cases/phone/limited_phone_lists_other_tags_offline.py`.
