# rclone spliced two versions

**Found by.** The independent test of clients and connectors.

**Symptom.** A file changed during a WebDAV download. `rclone copy` exited with 0 and a file that was part old and part new.

**Cause.** The response ended short, as it should. rclone then requested the rest with `Range` and no validator, and got it from the new version.

**Fix.** `AbortedTransfers` remembers the responses that the device ended short. For 10 minutes, a range without `If-Range`, `If-Match` or `revision=` that starts inside one of another version gets 409, and rclone starts again.
[A later fix](resumed-download-splices-versions.md) covers the responses that the client, the network or a restart ended.

**Cost.** For those 10 minutes, the same program cannot seek in that file without a validator, [unless it opens it again](player-cannot-seek-after-aborted-response.md).

**Test.** `ContentApiTest.rangeWithoutValidatorDoesNotResumeAnAbortedResponse`.
