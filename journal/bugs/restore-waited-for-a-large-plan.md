# A restore waited for a large plan

**Found by** a tester at the limits, with a source that gained 1,500,000 files.

**Symptom.** `backup restore` of one copied file failed after 55 s: "the backup is still busy, or its disk does not answer". `backup remove --delete-copies` had the same timeout around the deletion of every copy.

**Cause.** A restore's first page ran as a command in the backup's job, behind a plan of the whole source, and every command had a fixed timeout.

**Fix.** A restore gives the plan 2 s, and then reads through a `PlanPreview`. That now derives only the entries that can concern the restored path, page by page; before, it compared the whole source first.
For an earlier time these include every unplanned change, so such a restore is slower, but each of its queries is bounded. Other commands time out only after 55 s without a step of the job, and a deletion cancels the plan.

**Test.** `RestoreDuringPlanTest`, which blocks the plan instead of making it large; `CommandQueueTest`.
The finder's script, `large_backup_plan_blocks_restore`, depends on the processor and is not in the repository. It held in one run after the fix.
