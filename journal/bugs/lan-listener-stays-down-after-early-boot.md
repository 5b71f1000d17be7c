# The LAN listener stayed down after an early boot

- **Found by** the independent test of networks, clocks and power.
- **Symptom.** A device that started before it had its address refused phones until the next restart, and `status` said nothing.
- **Cause.** `LanAccess.restoreListener` tried to bind once.
- **Fix.** A job reopens an enabled listener every 2 s, and `status` lists its failure.
- **Cost.** One more periodic job, which does no I/O while nothing has changed.
- **Test.** `RestoredAccessTest.recoveringDeviceWaitsForTheAuthorityAndThenListens`.
