# A limited phone's offline edit is refused once its folder lists another copy

- **Found by** the independent test of the page.
- **Symptom.** The folder shows the same name and bytes, but the device refuses the note. "Offline" keeps its text.
- **Cause.** A scope holds only the listed member of a group of copies, and the edit names the former one.
- **Fix.** `Scope.isOmittedCopy` admits edits of a copy that the folder's rule matches, and that is left out only because another copy is listed. It stays unreadable, and a copy that the rule does not match is refused.
- **Cost.** None.
- **Tests.** `ScopeTest.omittedCopyIsEditableOnlyIfTheRuleMatchesIt` and `cases/phone/limited_phone_edit_refused_after_other_copy_is_listed.py`.
