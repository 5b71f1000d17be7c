# The replacement of a retired device got a suffix in `/Devices`

- **Found by** the independent test of the guides.
- **Symptom.** Both devices were listed as `laptop~SUFFIX`, and `/Devices/laptop` did not exist.
- **Cause.** A join renamed only active members, but the tree lists a retired one while it has a volume.
- **Fix.** Retired members are renamed too, and the new name is free among all members.
- **Not done.** A household that already has the clash keeps it until the old volumes are removed. Renaming a device would be a feature.
- **Tests.** `cases/away/replacement_of_retired_device_has_no_path.py`, `EnrolmentTest.retiredDevicesGiveUpTheirNameAndGetDistinctOnes`.
