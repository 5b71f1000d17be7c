# Clock skew hid a move under a new name

**Found by** the simulator: `DISKS` seeds 110001266 and 110027839 on `299f956d`.

**Symptom.** A file moved under a new name to a drive whose host's clock was an hour behind, and the drive changed hosts before the deletion arrived. The annotations were listed as missing.
The same happened after a move from a device whose clock was ahead, if its deletion arrived over 10 minutes late.

**Cause.** The 10-minute window of a move compared the timestamps of two devices.

**Fix.** `ClockSkews` keeps the skew that each connection measures. A copy also counts as a move's target if the corrected times are at most 10 minutes apart.
Shifting only the window's start was rejected: after a clock jump, every old copy would count.

**Cost.** One number per peer, in memory. With a clock that has jumped, a copy of just that age shares the annotations.

**Limit.** A device that is reached only through a bundle [has no measured skew](undecidable-moves.md#a-renamed-move-from-a-device-whose-clock-is-ahead).

**Tests.** The two `renamedMove` tests of `HostClockSkewTest`, and `cases/identity/clock_skew_hides_renamed_move.py`.

## Through a third device

| Option (only the last was built) | Verdict |
|---|---|
| A replicated record of each measurement | It is in another stream than the deletion, so it can arrive after the match. Measured zeros need records too |
| The skews in every `Status` | An idle link would carry about 300 more bytes per probe |
| Prefer the fewest hops | The measurement from the day of joining would outrank every later one |
| Prefer the latest by a clock | That clock is the one in doubt, and latency makes a value that returns through a cycle look newer |
| A `Skews` frame after the hello and after a change of 10 s, ordered by the change count that the measured device reported | Chosen. It precedes the batches on each link, and a cycle cannot raise the count |

The first version dropped retired devices from its table, so their skews were adopted again and circulated without end: 1 seed in 300 did not converge.
`SkewRelay` stores the table, because a relay may restart between its two peers. Tests: `SkewRelayTest`, and `cases/identity/clock_skew_hides_relayed_move.py`.
The case replaces an expected failure of `HostClockSkewTest`, whose devices exchange only bundles and so have no frames to carry a skew.
