# A limited phone read a rewritten copy until it was hashed

- **Found by** the independent review of the follow-up fixes.
- **Symptom.** A private copy that had inherited a link was rewritten with its old size and mtime. A limited phone could read it until the next hash.
- **Cause.** Without both digests, `InheritedAnnotations` compared size and mtime, although the file's history showed a new content version.
- **Fix.** They do not decide if an earlier content version had them too.
- **Cost.** Such a file is absent until it is hashed, and stays so if the annotated file never was.
- **Test.** `ScopeTest.rewriteThatKeepsSizeAndMtimeEndsAnInheritedGrantBeforeItIsHashed`.
