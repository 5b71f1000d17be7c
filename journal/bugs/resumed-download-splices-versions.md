# A resumed download spliced two versions

**Found by.** The developer of the content fixes, and their review.

**Symptom.** `curl -C -` after a lost connection or a restart, or rclone after a second process had opened the file, got the rest from a new version.

**Cause.** `AbortedTransfers` knew only the responses that the running process had ended, for 10 minutes, and any range from byte 0 made it forget them.

**Fix.** Each response without a validator is recorded from its start, as an empty file in `cache/transfers-1`, until it has been sent. A download, which began without `Range`, is remembered without a time limit.
Once its `User-Agent` starts the new version from byte 0, it is forgotten 10 minutes after its end. A player's ranges are forgotten at once then, and otherwise after 10 minutes. The last 1,024 are kept.

[A later fix](rclone-splices-files-at-one-path.md) covers other files at the same path, and responses that were sent whole.

**Cost.** One file creation and deletion per response. A player that opens without `Range`, and was closed less than 10 minutes ago, cannot seek within what it had fetched of the replaced version.

**Test.** `AbortedTransfersTest`, `ContentApiTest.rangeWithoutValidatorDoesNotResumeAnAbortedResponse` and `cases/content/resume_without_validator_splices_versions.py`.
