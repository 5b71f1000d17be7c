# Clock skew hid a move under a new name

**Found by** the simulator: `DISKS` seeds 110001266 and 110027839 on `299f956d`.

**Symptom.** A file moved under a new name to a drive whose host's clock was an hour behind, and the drive changed hosts before the deletion arrived. The annotations were listed as missing.
The same happened after a move from a device whose clock was ahead, if its deletion arrived over 10 minutes late.

**Cause.** The 10-minute window of a move compared the timestamps of two devices.

**Fix.** `ClockSkews` keeps the skew that each connection measures. A copy also counts as a move's target if the corrected times are at most 10 minutes apart.
Shifting only the window's start was rejected: after a clock jump, every old copy would count.

**Cost.** One number per peer, in memory. With a clock that has jumped, a copy of just that age shares the annotations.

**Limit.** A device that is reached only through a bundle or a third device [has no measured skew](bug-undecidable-moves.md#a-renamed-move-from-a-device-whose-clock-is-ahead).

**Tests.** The two `renamedMove` tests of `HostClockSkewTest`, and `cases/identity/clock_skew_hides_renamed_move.py`.
