# A start in 1970 replaced the certificate authority

- **Found by** the independent test of networks, clocks and power.
- **Symptom.** A device that lacked the household's authority created one under an unset clock. After a sync every device served that one, which had expired, and every phone failed its handshake.
- **Cause.** The oldest timestamp won, the validity came from the same clock, and a device with a lost store created an authority by itself at its start.
- **Fix.** A device with paired clients marks its authority as used, and a used one wins. Among the others, a timestamp from before the program existed ranks last. An authority's validity is fixed,
  from 2020 to 2099, and a recovering device waits for the authority.
- **Rejected.** Skipping authorities that are invalid now: the choice would depend on each reader's clock, and a clock that is only days behind would still win.
- **Cost.** If phones were paired under two authorities before their devices met, those of one must still install the other.
- **Tests.** `AuthorityStoreTest`, and `RestoredAccessTest.pairingMarksTheAuthorityAsUsed` and `recoveringDeviceWaitsForTheAuthorityAndThenListens`.
