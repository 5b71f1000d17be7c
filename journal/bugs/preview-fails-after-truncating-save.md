# A preview failed after a save that truncates first

**Found by** a tester of the web page, in Chromium.

**Symptom.** "Cannot resume … send If-Range".

**Cause.** The response for the empty version counted as the start of a download, which a range of the next version might continue.

**Fix.** A response that sent no byte refuses nothing.

**Test.** `AbortedTransfersTest.responseWithoutAByteRefusesNoRange` and `PageAnswersIT.previewReturnsAfterASaveThatTruncatesFirst`.
