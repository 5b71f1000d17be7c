# A rule within the limits was refused

**Found by** the independent test of the core.

**Symptom.** A rule of 3,008 characters got `invalid_rule`.

**Cause.** The limit also applied to the canonical form, which repeats the key for each value.

**Fix.** Only the text is limited.

**Cost.** None measured.

**Test.** `SearchTest.ruleWithinTheLimitIsAcceptedAlthoughItsCanonicalFormIsLonger`.
