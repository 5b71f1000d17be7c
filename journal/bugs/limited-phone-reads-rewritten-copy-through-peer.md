# A limited phone reads a rewritten private copy through another device

- **Found by** the independent review of the follow-up fixes.
- **Symptom.** A phone that was paired with a device other than the owner got the new bytes of [a private copy](limited-phone-reads-rewritten-copy-of-deleted-file.md) in 3 of 16 first reads.
- **Cause.** `ReadAuthorizer` checked the scope again, but in a replica that did not have the opened version's record yet.
- **Fix.** For a file that shares its annotations, it first waits for that record.
- **Cost.** Such a read by a limited client fails with `replica_behind` if the record takes over 1.5 s. Other files do not wait.
- **Test.** `RemoteScopedReadTest`.
