# A limited phone loses an unchanged file that moved to another volume

- **Found by** the independent review of the follow-up fixes. No release had it.
- **Symptom.** After `cp` without `-p` and `rm`, a move that rounded the mtime, or a `touch` after a move, the file left a limited phone's album for good: 4 of 6 files.
  Conversely, a private copy that was rewritten with its old size and mtime stayed readable.
- **Cause.** `InheritedAnnotations` fell back to size and mtime although both digests were recorded. It ignored `sha256` without a `fingerprint`, and took the content version from a tombstone, which may omit it.
  Its tests wrote fingerprints and bare tombstones, unlike the scanner.
- **Fix.** `Fingerprint.findSha256` reads either property, and the stored anchor supplies the content version.
- **Failed attempt.** The first half alone passed a test with a bare tombstone, and changed nothing on real processes.
- **Cost.** None. Until a new version is hashed, size and mtime still decide: a touched file is absent. So is [a copy that was rewritten with its old size and mtime](limited-phone-reads-unhashed-rewrite.md).
- **Test.** `ScopeTest.inheritedLinkGrantsAFileByItsDigestDespiteItsMtime`.
