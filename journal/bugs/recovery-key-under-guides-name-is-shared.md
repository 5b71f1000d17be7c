# A recovery key with the guide's file name was shared with every device

**Found by** the independent test of the operator's tools. It ran `recovery-key create /media/stick/recovery-key`, as the guide says. Once that stick was a portable volume, every member listed and read the key. It made no difference whether the stick became a volume afterwards, or already was one that only another device hosted. Whoever steals a device that has read the key can replace it and expel the others.

**Cause.** `DefaultPatterns` leaves out only `hometree-recovery-key*`, the name of the page's download. `RecoveryKeyCommand.requireUnshared` refuses only the volumes that this device has attached at that time.

**Fix.** The names `recovery-key` and `recovery-key.txt` are left out too, and `recovery-key create` refuses a directory below the marker of any volume. A key under a name of the user's choice is still shared if its disk becomes a volume later. **Test.** `cases/leaks/recovery_key_under_guides_name_is_shared.py`.
