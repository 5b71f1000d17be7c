# A limited phone reads a private copy that inherited a link

- **Found by** the author of the restrictions on inherited links.
- **Symptom.** An album's blank form was deleted. Its private copy inherited the link and was filled in, and a phone that was limited to the album read it.
- **Cause.** `Scope` granted every file that the album listed. A read also followed a change of content after it had been authorized.
- **Fix.** `InheritedAnnotations`: an edit grants the entry on which it was made, and another file only while that has the same path or content. Content is compared by digest, or by size and mtime while one is missing.
  `ReadAuthorizer` checks the scope again when a download, archive or thumbnail opens a newer version than the listed one.
- **Rejected.** Granting only the annotated ID would empty a phone's albums whenever files move to a new disk.
- **Cost.** A file that moves to another volume and then changes leaves a limited phone until it is linked again: its records equal those of the private copy.
- **Tests.** `ScopeTest.inheritedLinkGrantsAFileOnlyWhileItHasTheLinkedContent`, and `cases/access/limited_phone_reads_rewritten_copy_of_deleted_file.py`, which also reads before the scan.
