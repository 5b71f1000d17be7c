# Uploads were refused at the host's limit of streams

**Found by** the review of the [same fault in reads](no-free-stream-is-taken-for-no-owner.md).

**Symptom.** By the code, a forwarded upload beyond 128 streams on a small host failed with `owner_unreachable`.

**Cause.** The host closed the stream without a word.

**Fix.** The host answers `BUSY`, and the member waits in the `StreamQueue` that reads use. It gives up with 429 only if the host has started none of its uploads for 60 s.

**Cost.** One more frame type in protocol 8.

**Test.** `UploadQueueTest`.
