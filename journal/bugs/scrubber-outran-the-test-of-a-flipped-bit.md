# A test of a flipped bit got the right listing instead of a refusal

**Found by** the test suite on 8 cores, in one of three runs of `SystemFaultsIT.flippedBitInANameIsNeverListed`.

**Symptom.** The first listing after the flip was correct. The test required a refusal.

**Cause,** inferred, because the device's log was not kept. The scrubber found the damage, and the index was rebuilt before the request arrived.

**Fix.** After a correct listing the test flips the bit again, three times at most. It still requires a refusal, and no answer may have the damaged name.
