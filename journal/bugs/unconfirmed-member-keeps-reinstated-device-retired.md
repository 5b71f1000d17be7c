# A member that had not confirmed the recovery key kept a reinstated device from saving edits

- **Found by** the independent test of access from away.
- **Symptom.** After the thief was expelled, the desktop synced with the NAS but refused every edit, even after the unconfirmed member was switched off.
- **Cause.** A refusal did not say which retirement it rested on, so one that the key had reversed counted like a new one.
- **Fix.** A refusal carries the retirements that count on the refusing device. It is ignored if the orders of the trusted key reverse all of them. `status` still warns that the member refuses this device.
- **Rejected.** Letting any accepted link clear all refusals: a member that has not yet heard of a real retirement would switch edits on again.
- **Cost.** Protocol 8's refusal has one more field, from which a retired device learns who retired it.
- **Tests.** `cases/away/unconfirmed_member_keeps_reinstated_device_retired.py`, `MembershipLogTest.refusalCountsUnlessTheKeyHasReversedAllOfItsGrounds`. `RecoveryKeyTest.orderTakesEffectOnceTheKeyIsConfirmed` detected the refusal by this bug, and now waits for the warning.
