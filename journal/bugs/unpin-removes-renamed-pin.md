# `unpin` removed a renamed pin

**Found by** the independent test of clients and connectors.

**Symptom.** `unpin /Trip` also removed the pin that was listed as `/Rome`.

**Cause.** It fell back to every pin that was made at that path.

**Fix.** The fallback applies only to pins without a target.

**Cost.** A renamed pin must be named by its listed path.

**Test.** `PinRetentionTest.unpinKeepsARenamedPinThatOnceHadThePath`.
