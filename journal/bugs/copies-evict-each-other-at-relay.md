# A copy of a device never synced through a relay

- **Found by** the independent test of restores and routes.
- **Symptom.** The copy acknowledged edits that never left it, and no device warned.
- **Cause.** The relay kept one registration for each device, and the original renewed its own before the copy had dialed.
- **Fix.** The previous registration loses its streams, as before, but may still call. A run ID in the registration would have been exact, but would have needed every relay to be upgraded with the devices. A member with links to both copies routes over the cheaper one.
- **Test.** `cases/recovery/cloned_device_never_syncs_through_relay.py` and `RelayServerTest.supersededRegistrationLosesItsStreamsAndStillCalls`.
