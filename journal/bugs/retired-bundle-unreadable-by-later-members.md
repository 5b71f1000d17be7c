# A retired device's edits could not reach later members

**Found by** the independent test of the operator's tools.

**Symptom.** A lost laptop turned up after the only member that it knew had been replaced. Its bundle was refused, and so was the advised bundle in the other direction.

**Cause.** A bundle is encrypted for the members that its exporter knows, and none is encrypted for a retired device, which therefore never learned of a new member.

**Fix.** A device remembers the header of a bundle that was not encrypted for it. While that header's admission chain leads from an unknown device to an active member, exports are encrypted for that device too. The retired device still reads nothing.

**Cost.** The header is kept only until a restart.

**Test.** `BundleExchangeTest.retiredDeviceEncryptsForALaterMemberWhoseBundleItHasRefused`.
