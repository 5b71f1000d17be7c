# A player could not seek after an aborted response

**Found by.** The review of the content fixes, before the refusal of resumed ranges was released.

**Symptom.** A video was touched while ffmpeg played it. A new ffmpeg then failed with "moov atom not found"; with 0.2.0 it played.

**Cause.** For 10 minutes, every client's range without a validator counted as a resumption of the aborted response.

**Fix.** Only those of the same `User-Agent` count, until it requests a range from byte 0 of the new version. A download without a range ends no refusal, because an earlier one may still resume.

**Cost.** Of two processes with one `User-Agent`, one can resume into the new version once the other has opened it with such a range, [if its own first request had a range too](resumed-download-splices-versions.md).

**Test.** `ContentApiTest.playerThatHasClosedAResponseSeeksOnlyAfterItHasOpenedTheNewVersion`.
