# A joining device confirmed the host's fast clock

**Found by** the independent test of backups.

**Symptom.** The only device's clock jumped a year ahead. Its versions expired when a device with a correct clock joined.

**Cause.** Expiry took the reference date and the existence of a second device for a second clock. That date was the host's own, which the new device had recorded as reached.

**Fix.** `ClockReadings` uses only dates that other devices read from their own clocks. See [the design](../backup-expiry.md).

**Test.** `joining_device_confirms_fast_host_clock.py`, and `RetentionTest.versionExpiresOnlyWhenTwoClocksAgree`.
