# The next host of a drive shared its credentials again

- **Found by** the independent test of exclusions and access.
- **Symptom.** After `volume edit --no-include-credentials` on one host, another host of the drive shared the keys.
- **Cause.** Each device had its own options, and read only its own record.
- **Fix.** `SharedClasses`, a property of the volume, limits every host's options. Concurrent values intersect. Only the present host raises it, by `volume edit` or `volume add`.
- **Limit.** An edit by an earlier version has no such record, and must be repeated.
- **Test.** `next_host_of_drive_shares_credentials_again.py` and `DriveHandoverTest.restrictionFollowsTheDriveAndOnlyItsHostEndsIt`.
