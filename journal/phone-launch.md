# Launching a phone that is behind

A phone that returned to a household of 3 million files sent its first request 9 to 11 s after its launch, and visits of 6 s stored nothing.
The question for a run at full size was where a new browser spends its processor time before it lists a backlog.

## Method

The household of `bench-phones`, with 3 million files, 200 rule folders and ASCII names, a warm NAS and one change a second. Each run copied a browser profile with all its indexes, started Chromium,
gave it a quarter of a core and 20 Mbit/s for each connection without delay, and opened `/Recent work`. "Listed" is a `stat` by path on the stored tree. Only the page's script differed between the versions.
The machine was a shared 32-core virtual machine at load averages of 20 to 95, which inflates processor time. The phones used all of their quota, so 1 s is 0.25 CPU-seconds.

Seconds from the navigation, in three runs alternating with `a5317254`:

| The phone is behind by | | First request | First progress stored | Listed |
|---|---|---|---|---|
| 300,000 changes | Before | 7.3, 7.7, 7.9 | 9.8, 10.4, 10.8 | 13.4, 14.6, 15.1 |
| | After | 2.1, 2.4, 2.3 | 4.2, 4.3, 4.3 | 6.4, 6.7, 6.9 |
| The same, closed right after writing its indexes | Before | 9.3, 9.8, 9.4 | 11.8, 12.5, 12.0 | 15.3, 16.6, 16.0 |
| | After | 2.4, 2.8, 2.3 | 5.0, 6.0, 4.6 | 7.1, 9.3, 7.3 |
| A few changes | Before | 7.8, 8.6, 7.6 | 8.0, 9.2, 8.3 | 10.4, 10.8, 10.0 |
| | After | 2.3, 2.0, 2.1 | 3.8, 3.2, 3.3 | 5.7, 5.0, 5.0 |

## What each change gained

These are single runs, of which two of the same code differed by up to a third.

| Change | Gain by itself |
|---|---|
| The sync starts before the views, and the check of the store follows it | Listed after 8.4 and 8.8 s instead of 12.7 s |
| The check skips the keys of pages, because listing a key reads its value | The check had taken 0.8 CPU-seconds. Not measured afterwards |
| A listing waits for the sync and then uses the device's answer, instead of sorting the old snapshot | A few changes behind: the first page after 5.1 s instead of 8.5 s, with 4.8 MB read instead of 15 MB |
| A listing uses the running sync if that stores its state | 11 syncs instead of 15 in a visit with one change a second |
| The hierarchy is read in one transaction, and the first write is due after 0.2 s | From publication to listed, 0.19 CPU-seconds instead of 0.58 |
| The first `abort()` has a reason. The default one captures a stack, for which V8 seems to parse the whole script again under a debugger | Evaluating the script took 13 ms instead of 119 ms, which also included building the views |
| Stored names outside ASCII are folded cluster by cluster, from a cache | 0.3 µs for a name instead of 2.9 µs, in Node.js. In the browser, `bench-phones home` had spent 25 of 38 s there |

**The wait for a sync** is a ski-rental decision. It lasts as long as the last local listing took, and at first twice as long as the page's start, up to 8 s. A fast phone on a slow link therefore still lists its stored tree at once.
The device's answer is used only if that member has answered a sync of the stored tree, since the session need not cover that tree.

**The member.** Racing whole syncs on two members would double the bytes, and a timeout would leave a slow member for a slower one. So a silent request stays open while the others get a probe, which ends at its first part.

## Costs

- The views start up to 1.5 s later on a slow phone, and it shows no stored listing during a catch-up of a few seconds.
- A large sync has one more write. "Up to date" and "Ready for your trip" wait for the check.
- Each silence of 0.8 s costs every other member one aborted delta.

## Wrong guesses

- Loading the modules was suspected. They are one file, which takes 32 ms to parse and 13 ms to evaluate. Loading the page three more times first, for a code cache, changed nothing.
- A limit of 0.7 s for holding the views back was too short: when IndexedDB opened slowly, they competed with it, and the request left after 3.5 to 4.6 s.
- `large_pin_resumes.py` exceeded its memory limit after downloads had become pull streams, so they stayed pipes. The unchanged page exceeded it as well on that busy machine.

## What stands in the way

| Target | Obstacle |
|---|---|
| A first request within 2 s | Of 0.5 CPU-seconds, Chromium uses 0.15 to 0.2 before the document exists, 0.2 until the script runs, and 0.13 to open IndexedDB and read the manifest |
| Progress in each visit of 5 s | The 105 MB of pages and name partitions are inside LevelDB. Right after they were written, its compactions took 0.45 CPU-seconds of the next launch. At a tenth of a core, 5 s only reach the first request |
| A sync in proportion to the change | Each one still sends the digest of every part, 22 KB, and writes the manifest, 100 KB: about 0.06 CPU-seconds |
| A new phone in 30 s | Unchanged. Its request leaves after 7.5 s, of which signing in takes 2.9, and its link needs 18 s. Putting the download first would delay its first listing. No function but `put` has a tenth of the profile |
