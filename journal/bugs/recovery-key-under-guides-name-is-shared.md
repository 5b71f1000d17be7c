# A recovery key with the guide's file name was shared with every device

**Found by** the independent test of the operator's tools. It ran `recovery-key create /media/stick/recovery-key`, as the guide says. Once that stick was a portable volume, every member listed and read the key. It made no difference whether the stick became a volume afterwards, or already was one that only another device hosted. Whoever steals a device that has read the key can replace it and expel the others.

**Cause.** `DefaultPatterns` leaves out only `hometree-recovery-key*`, the name of the page's download. `RecoveryKeyCommand.requireUnshared` refuses only the volumes that this device has attached at that time.

**Fix.** Open. **Test.** `cases/leaks/recovery_key_under_guides_name_is_shared.py`.
