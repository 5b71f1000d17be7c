# A restored device becomes ready before a connected peer's hello

- **Found by** one failure of `SessionGateTest.restoredDeviceIsReadyOnlyWithTheChangesItLost` on a loaded machine.
- **Symptom.** A restored device was ready without an edit that its connected peer held, less than 0.5 s after its start.
- **Cause** (from reading; the failing run has no trace of frames). Any first frame counts as contact. A peer answers a ping on its reader thread, so the pong overtakes the hello while its apply thread is busy.
- **Fix.** `Readiness` waits for the hello of each connected peer, as it does for stream headers.
- **Cost.** A connected but silent peer delays the first answer by up to 0.5 s more.
- **Test.** `StartupGraceTest`.
