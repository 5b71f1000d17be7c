# A restored device refused its mount, and waited for members that it had already heard

**Found by** `experiments/full-size` on `f1aa1d03`: the drivers of three of its four restored devices ended, because their mounts did not start.

**What such a device lacks.** Its own last changes, which the witness names and the power loss kept from every peer. In a later run all four settled without them, each with one stream of its own missing. So the wait for every member is due, and only its length was wrong.

| Cause | Fix | Test |
|---|---|---|
| `mount` exited at the first `replica_behind`, although `status` said `ready`. The check's 60 s were a wait for that dead process | It prints the cause and mounts | `cases/recovery/restored_device_refuses_its_mount.py` |
| A member's vector was forgotten with its link. `d12` had heard `d9`, which was wiped before `d12` had caught up, and so waited for `d9-old` | The member counts once any peer has supplied that vector | `CatchUpTrackerTest.memberThatHasLeftCountsOnceAnotherHasSuppliedItsChanges` |
| A recovering member [never counted](recovering-member-ends-wait-for-unknown-member.md) | It counts in a survey of all members that it or the device knows | `CatchUpTrackerTest.recoveringMemberCountsOnceAllMembersHaveAnsweredAtOnce` |

**Unchanged.** A member that has been off since before the restore may hold the lost changes, so it ends the wait only by returning, by its retirement or by `sync accept-stale`. [The options](../settling-a-restore.md#a-member-that-stays-off) say why.
