# A recovering member ends a wait although it awaits a member that the device does not know

- **Found by** the independent test of recovery waits, in a simulated network. It has not been shown with real processes.
- **Symptom.** A restored device counts as caught up with all members, which lets it scan and settles its restore, while another member holds its lost records.
- **Cause.** `CatchUpTracker`'s survey asks the members that the device knows. A recovering one answers with what it holds, and not with what it awaits. If the holder joined after both restored states, and no witness of the device names it, nobody asks it. Before the survey existed, the wait lasted until that recovery had ended.
- **Fix.** The survey was first removed, which left a delay. Now a recovering member's status names the members that it knows, and the survey counts only if each of them has answered or is retired. The status also names the changes that it has received and not applied, which the device must hold too.
- **Test.** `CatchUpTrackerTest.recoveringMemberDoesNotCountWhileItLacksTheChangesOfAnUnknownMember`. `recoveringMemberCountsOnceAllMembersHaveAnsweredAtOnce` shows that the delay is gone.
