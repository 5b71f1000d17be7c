# A recovering member ends a wait although it awaits a member that the device does not know

- **Found by** the independent test of recovery waits, in a simulated network. It has not been shown with real processes.
- **Symptom.** A restored device counts as caught up with all members, which lets it scan and settles its restore, while another member holds its lost records.
- **Cause.** `CatchUpTracker`'s survey asks the members that the device knows. A recovering one answers with what it holds, and not with what it awaits. If the holder joined after both restored states, and no witness of the device names it, nobody asks it. Before the survey existed, the wait lasted until that recovery had ended.
- **Fix.** The survey is removed, because the bug that it fixed is only a delay: a volume again waits for the end of another member's recovery. For a survey to be safe, a recovering member's answer would have to name the members that it knows.
- **Test.** `CatchUpTrackerTest.recoveringMemberDoesNotCountWhileItLacksTheChangesOfAnUnknownMember`. The delay's expected failure is `recoveringMemberCountsOnceAllMembersHaveAnsweredAtOnce`.
