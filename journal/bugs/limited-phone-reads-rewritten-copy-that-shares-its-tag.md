# A limited phone reads a private copy that shares its tag

- **Found by** the author of the restrictions on shared annotations.
- **Symptom.** A phone tagged its own form for one of its rule folders. An identical private copy shared the tag, and stayed readable after it was filled in.
- **Cause.** `Scope` granted every match of the rule, whichever member of the component had been tagged.
- **Fix.** As for [an inherited link](limited-phone-reads-rewritten-copy-of-deleted-file.md). The rule is evaluated again for such a file with `UntrustedFields`:
  an edit of a different file satisfies no term, and lifts no exclusion such as `-tag:private` or `hidden`.
- **Rejected.** Dropping every file with an inherited annotation would also take files from rules that do not depend on it.
- **Cost.** Computing a scope reads the annotations of each listed file that has an edge (not measured).
- **Tests.** `ScopeTest.editOfAnotherFileDoesNotBringARewrittenCopyIntoARuleFolder` and the case of this name.
