# After a wipe, files of two disks shared their tags

**Found by** `experiments/full-size` on `f1aa1d03`, in its only run on that commit: 22 violations of P1 and 37,634 of P3, of which those that were printed have this cause.

**Symptom.** `d8` was wiped at 16 s and added its volume again. When it tagged `d8-66.slot` at 56.2 s, every device that was examined also listed `d9-66.slot`, whose tag had been removed at 43.7 s, and it left with the other's tag at 71.4 s. The same happened to the numbers 64 and 67. `d8-N.slot` is on the disk of `d7`, and `d9-N.slot` on that of `d8`. All are empty.

**Cause.** Not traced; the images were gone. The check creates both disks' files in the same order at the same time, so a pair can have equal inode numbers, birth times, sizes and mtimes. The guess is that the matcher of a re-added volume takes such a live file on another device for the same one. Whether 0.4.0 does so is unknown; its runs did not show it.

**Fix.** Open. **Test.** None yet: build two images with equal inode numbers and birth times, and wipe one device.
