# Another device's refusal ends a session on the device that served it

**Found by.** The independent test of the fixes for copies.

**Symptom.** A laptop served a version that it did not list yet. A desktop rightly refused that session's token. With the token of that refusal, the laptop answered `replica_behind` too, while it lacked the record.

**Cause.** `SessionGate.issueToken` moves the revisions that other devices have served into the token's vector, which binds every device.

**Fix.** Open. The token should keep them under the device that served them.

**Test.** None. It shows when `session_reads_older_content_on_other_device.py` sends the desktop's token to the laptop.
