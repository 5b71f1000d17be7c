# The final check

Six independent rounds of the check of [the promises](../docs/promises.md). No run showed a lost write or wrong bytes.
The sixth used small households on one machine. **It found a phone's listing that goes back, which is [still open](../docs/known-issues.md).**
The fifth was the last on separate machines at full size, and each of its runs missed the deadlines of P2 and P4.

## Sixth round

[`experiments/client-check`](../experiments/client-check/README.md) lists each promise with its check. The last run was

    experiments/client-check/run_all.py OUTPUT --seed 730003 --jobs 8 --upgrade-from CHECKOUT_OF_54846531 --upgrade-from CHECKOUT_OF_55c1859c

on `74b06458`, with a new seed. It took 6 min 14 s on 14 of 32 cores, at a load average of 47 to 72. **17 of its 19 checks passed. Both failures were errors of the checks.**

| Check | Requests | Faults | Result |
|---|---|---|---|
| Phones | 1,859 writes, 62 notes, 1,804 listings, 77 reads, 12 offline trips | 66 | Passed, with 5 presses of "Continue without them" |
| Relays | 2,438 writes, 1,903 listings, 1,156 reads | 8 | Passed |
| A mapped port | 846 writes, 692 listings, 253 reads | 5 | Passed |
| Uploads, quotas and backups | 1,181 uploads, 378 tags, 27 restores | 12 | Passed |
| A travel drive, and expiry | 22 copies, 18 restores, 5 states of the clocks | 7 | Passed |
| Indexes of 240,000 files | 456 sums and searches, 1,143 writes, 1,093 listings | 16 | Passed |
| A store of 80 MB | 472 writes of 20 notes, 7 readings of all 5,000 | 6 | No note was lost. **`check_repairs` failed** |
| The history check | 16,716 | 20 | Passed |
| `check`; `check files` | One seed each; the first had 390 writes that had to survive | 26 in the first | Passed |
| Simulator: `RECORDS`, `PHONES`, `FILES`, `DISKS` | 100 seeds each, from 730,003,000 | | Passed |
| Upgrade from `54846531`: one device at a time; under load; beside a blocked disk | 16,234 under load | 4 upgrades and 6 others | Passed |
| Upgrade from `55c1859c`, with uploads and a backup | | Kills | **The scenario failed** |
| Formats 1 (`9e3c914`, `3b34ae3`), 2 (`25e4ff2`), 3 (`bf24f69`) and 4 (`5484653`) | 49 tests | | Passed |

- **The store.** With both copies damaged, the device started on one, refused writes, found the damage in the background and restarted itself, 17 s after its start. The check demanded that the second `verify` be clean, and that one arrived before the restart.
  For this fault it now allows 60 s, which is looser; someone else reviewed the change. The same seed then passed, with 12 faults. The seed does not fix which files exist, so the bits differed.
- **The upgrade.** The scenario expects the new page to list offline before its first sync. It does after 0.3.0, but not with the unreleased tree format of `55c1859c`.
  A copy of the scenario that syncs first passed, and the five pending edits, the pin and its seven files had survived. That copy is not committed.

### Findings

| Commit | Finding | State |
|---|---|---|
| `55c1859c` | `backup restore --before` an expired time wrote 58 of 150 files, and exited with 0 | Fixed in `cd76fce5` |
| Before `8261d52c` was merged | A phone listed 1,287 of a directory's 5,000 files, and the directory inside itself. It took several syncs that only appended, and then one without a row | Fixed in `00ab3856` |
| `01b71352` | A phone's replaced note stayed as a conflict, which was known | Fixed in `529f691f` |
| `f21ca999` | Full storage deleted a phone's tree with its token, and its next listing went back after a member's restore | Fixed in `145b9dae` |
| `32e2da67` | The same without a stored tree, if the browser is killed before it has written the session. Seed 620002 | **Open.** The last run did not meet it |
| `7aaa2072` | Concurrent uploads that fitted a quota were refused, because a committed one counted twice. A planted fault was "caught" by this in place of its own effect | Fixed in `d991c728` |
| `a835545b`, `a98c4198` | After a relay dropped its streams, reads paused for 4.7 to 8.3 s, and one failed although the second relay worked | Fixed with `16ed84bc`; not seen since |
| `a835545b` | A change of one phone's limits closes the connections of all clients of that member, and so fails their uploads | Kept. The check excuses it |
| `7aaa2072`, `74b06458` | A phone's read whose connection is cut can fail with the browser's own `TypeError` | Open. No promise covers the wording |

### The earlier runs

| Commit | Seed | Load average | Failures |
|---|---|---|---|
| `a835545b` | 510001 | 70 to 380 | 8 of 19. Deadlines in the relay check and in `check`; the expired restore; `DISKS` seed 510001086 on A3, which passes on `74b06458`, whose workload may differ; errors of the checks for the mapped port, uploads, phones and the upgrade |
| `32e2da67` | 620002 | 170 to 240 | Stopped after 10 checks. 2 failed, with waits of 3.1 to 4.8 s. The unfinished phone check had the open finding |

At such a load every listing of every device can stall for over a second, so these runs do not tell a missed deadline from a slow machine.

### Changes to the checks

| Change | Strictness |
|---|---|
| A `storage_failure` is a refusal unless it says that its outcome is unknown. A tenth of the writes are invalid. No listing may show a refused write | Stricter |
| A phone may lose other phones' edits once for each press of the button, not for 60 s after a restore | Stricter |
| Final trees include dates, ratings, rule folders, eight searches and a limited phone | Stricter |
| Final trees are read once the comparison of copies has ended, and only a tenth of the generated files share a size | The 22,000 equal sizes kept the tree changing for 4 minutes, at about 110 files a second on the loaded machine. Reviewed by someone else. **P4 is thus not checked while a device compares** |
| A router's restart no longer cuts its own LAN. The uploads start once the host listens | Errors of the new checks. Not reviewed |

### Planted faults

Each of the 12 new faults of `plant_faults.py` was caught by its check: 11 on `01b71352`, and the quota's after `d991c728`. The 8 older ones were not built again.
`alter_histories.py` made 17 checks fail on the last run's histories, including those of the older faults.

### Review of proofs

Of the 13 tests in `IdentityLimitsTest` that had been expected failures, 12 have a true pair of histories with equal observations; two of those only if a drive is the devices' sole contact.
The proof for a deleted directory that matches an older one with its files did not hold, since the order of the records tells them apart. It was fixed.
Three true pairs put an annotation on an unrelated entry where "missing" was available. A late file at a vacated path is now missing; the empty directory and the import within one clock tick stay.

### Not checked

- Full size, separate machines, packet loss, long round trips, outages of 10 minutes, and 500 devices. The phones had about 50,000 files.
- The mount under faults, WebKit, real phones, macOS and Windows, and a phone's power loss.
- Strangers, revocation, recovery keys, and what a limited phone's storage holds beyond its answers. Only the test suite checks these.
- That ordinary volumes are never modified; thumbnails; pins on computers under faults; bundles, except in the history check and on the drive.
- UPnP and PCP, since the gateway is a mock of NAT-PMP; metered links; scrubbing and damaged backup copies; expiry by running time.
- A retired device's refusals, and a change of the household's time zone.

## Fifth round

The listings, the index storage, the scheduler, the read loop, the wire encoding and the sync states had been rewritten. The household, links, load and seed (1) are the fourth round's.
Its schedule was reconstructed from the histories of its last run: 23 power losses (once of all 14), 4 restores, 2 wipes, 3 freezes and 5 partitions.
A phone is wiped about 5 s before the load's end. Another loses power in its last second (in run 1, 0.2 s after it) and is restored. The last restart comes 21 s after the end.

Machines had 4 cores and an MTU of 1,550 bytes. **The host took CPU time from the phone d11** (steal time of 23% of its own; the others had 1 to 10%).
All runs used the same machines. `6db7cee` was not run on them, so these runs do not separate a regression from slower machines.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Code | `7c630c3` | `76e6c12` without `3773b5e` | `ea9eebb` |
| P1: saved changes and losing revisions are in all final states | Held, 17,773 writes | Held, 18,744 | Held, 17,874 |
| Acknowledged writes that only a destroyed disk held, which P1 excludes | 37 | 5 | 2 |
| P2: no wrong or outdated byte | Held, 9,718 reads | Held, 8,483 | Held, 10,440 |
| P2: requests fail only for a cause, and within 3 s | **48 violations** | **45 violations** | **2, by one read** |
| Longest wait for a connected; a disconnected owner | **15.8 s; 4.0 s** | **18.4 s; 3.4 s** | **3.04 s**; 2.2 s |
| P3: order, snapshots, no going back, through the API, WebDAV and the mount | Held, 31,751 listings | Held, 32,595 | Held, 32,513 |
| P4: all 14 agree and match the disks | Held, 58,195 paths | Held, 59,004 | 58,327; **one revision differed**, see below |
| Devices whose 3.1 million files were compared by hash, all equal | 14 | 14 | 13. d11 had not finished after 5 minutes, so the sum was not compared with the disks |
| P4: last change, at most 60 s after the last restart | **65.1 s** | **60.3 s** | **64.8 s** |
| The wiped phone was ready, after its wipe | 55 s | 66 s | 57 s |

On one machine, 22 seeds of `check`, 24 of `check files` (A1 to A4) and 300 of the simulator's `FILES` passed on the code of these runs.

### Findings

| Promise | Finding | State |
|---|---|---|
| P4 | The change log identifies the late writes: they are the restored phone's fingerprints. Its comparer's first read gave a file a new content version, whose fingerprint waited 11 s for the next search | Improved in `76e6c12`: the step retries that file, 0.05 s later in run 2 |
| P4 | In runs 2 and 3 that phone was ready 47 and 49 s after the last restart, and wrote its first fingerprints 13 and 15 s later. Each last change reached all devices within 0.3 s | **Open.** Nothing bounds when a comparer writes |
| P4 | In run 3 that phone's last reading began before this change and ended after 91 s, so one path had the previous revision | A consequence of the late change. The digests were equal, and a later listing on that phone had the new revision |
| P2 | In runs 1 and 2 a phone sent heartbeats but answered no read or rescan for 12 to 30 s: d11 at the load's start, during an index compaction of 45 s, and d9 or d11 after the power loss of all. Its edits took up to 3.7 s. These are most of the violations | Not seen in run 3, whose phones had about 30 MB more page cache. One run does not show a fix, and the waiting threads were not sampled |
| P2 | In run 2, d11's listings timed out for 33 s after a wiped laptop had added its volumes again. In run 1 the same event delayed three phones' listings by 5 to 17 s, and in run 3 two phones' by 3 to 4 s | **Open.** The fourth round's last run shows no such delay |
| P2 | Single reads by phones failed after 3.0 to 5.1 s, mostly through the mount. In run 3 only one did, with `EIO` after 3.04 s, and no fault of either device explains it | **Open.** Not traced |
| | Phones thrash. In run 2 they mostly had 320 to 370 MB of anonymous memory and 130 to 200 MB of page cache, and one process read up to 4.4 GB from disk. Listing all 3 million files took two phones over 150 s. In run 3 anonymous memory was mostly 280 to 340 MB, and one process still read 9 GB | **Open.** The likely cause of the rows above |
| | The first listing after the power loss of all took 5 to 21 s on computers and up to 39 s on phones. In the fourth round's last run it took 6 to 11 s and up to 30 s | **Open.** The checker limits only each request, to 15 s |

Clients completed about a fifth fewer writes and 30% fewer listings than in the fourth round. The notes therefore took fewer bytes, which shortens a phone's recovery.
No rule of the checker was changed. Power losses and freezes were timed by a heartbeat process on each machine, and partitions from the start of their command to the end of the healing one.
The fourth round's limits apply: files were not moved between separate machines, and the offline page was not under load.

### Review of changed checks

| Change | Verdict |
|---|---|
| An owner's start counts towards a failed read's stall (`6713c9c`) | Stricter: it only shortens the time that is excused |
| Three stream counts in `ContentReadTest` became ranges | Looser by at most the two hedges. Results are compared as before, and a healthy owner must still get one stream |
| `ReferenceTree` tests the oldest copy for `modified:past-14d` | As strict: an exact comparison with a rule that changed and is documented |
| The `FILES` oracle counts evidence from the edited listing (`9e33e0d`, `9150183`) | **Looser,** within the documented limit of A3. It applied to no annotation in 300 new seeds, and [by its author's count](rare-identity-failures.md) excuses 11 in 20,000 |
| After a swap, the oracle requires a path that was never vacant (`b226559`) | Stricter |
| `IndexDamageTest`, `DamagedIndexIsRepaired` and `DeviceFaults` read once before the deadline | **Looser, because the behaviour is weaker:** an idle device no longer finds damage. The first two bypassed the tree; the unit test now reads through it. A slow device can pause 120 s between scrubs, not 30 |
| `SystemFaultsIT` repeats the failing fsync | As strict: every attempt is checked, and one must report an unknown outcome. Its check of the status 507 was restored |
| The index is padded before a bit flip | As strict: `SystemFaultsIT` fails if the flip has no effect. Damage to a page that is not full is left to the unit tests and the simulator |
| The planted fault `move-id-to-editor-backup` runs `MovedAnnotationsTest` | Caught there when repeated, by two cases. `FileIdTest` no longer detects it |
| `UniqueRevisionIds` compares stripped bytes and decoded changes | As strict: any difference in a change still fails |
| `Workload.repeatsSupersededEdit` | An exact expectation of the new behaviour. It reads provenance with the product's code, but also requires an equal timestamp and body |
| Two scan tests of the `25e4ff2` fixture ignored revisions | **Was too loose:** it ignored those of all entries. Now only those of hashed files |

## Fourth round

The household and the load are the third round's, with 12,000-byte notes. Links now had delay, jitter and loss, and the rules for failed reads are stricter.

| Devices | Rate | Round trip, plus jitter | Loss each way |
|---|---|---|---|
| 4 wired | 1 Gbit/s | No added delay | None |
| 4 on Wi-Fi | 150 Mbit/s each | 6 to 10 ms, plus up to 10 | 0.1 to 0.3% |
| 6 phones | 20 Mbit/s each | 20 to 40 ms, plus up to 20 | 0.3 to 1% |

Runs 2 to 4 share one seed and schedule: 23 power losses (once of all 14), 4 restores, 2 wipes, 3 freezes and 5 partitions. A power loss took about 6 s to apply,
so the last restart came 20 to 22 s after the load. A phone was thus wiped within 7 s of the load's end, and another restored after it.

| Promise | Checked by | On `6db7cee` |
|---|---|---|
| P1: a saved change is never lost; losers are kept | 23,297 writes in all 14 final states; one more was only on a destroyed disk | Held |
| P2: a cut-off device lists everything; no wrong bytes | 12,214 reads of 1.29 GB, 4,853 of them through the mount | Held |
| P2: a read fails only for a cause, and within 3 s | Every failure; at most 2.4 s for a disconnected owner | **One error after 3.16 s** |
| P3: order, snapshots, no going back | 33,535 listings through the API, 5,200 through WebDAV, 6,948 through the mount | Held |
| P4: all devices agree, and match the disks | 61,483 paths, and 3.1 million files by hash | Held |
| P4: within 60 s | Status, digest and session token | **Changes after 61 and 81 s** |
| A1 to A4 | `check files`, 14 seeds, each on one machine; 28 more on the code of run 3 | Held |

| Run | Code | Writes; listings; reads | Last change after | Result |
|---|---|---|---|---|
| 1, without faults | `b5a2b1c` | 27,201; 53,136; 17,235 | 15.9 s | 8 final reads failed, because the checker had stopped their owners |
| 2 | `5eafd4b` | 24,465; 47,063; 12,114 | At least 62.3 s | P4 failed; one error after 3.07 s |
| 3 | `8c0b295` and the first two fixes | 23,237; 45,309; 11,204 | At least 56.1 s | P4 failed: the final readings began before that change. One error after 3.79 s |
| 4 | `6db7cee` | 23,297; 45,683; 12,214 | 81.0 s | P4 failed; one error after 3.16 s |

One further run ended before its load, because the harness held the UDP port that devices now need.

### Findings

| Run | Finding | State |
|---|---|---|
| 2 | Recovering phones changed their source three and four times, and started from the first chunk each time. A new source was measured during slow start, and beside its predecessor's responses | Improved: the first interval needs a quarter of the rate, and discarded responses count. At most one change since, which costs 4 s instead of 7 to 12. The two were not measured apart |
| 2 | A stalled stream was replaced after 3 s, so a change of its file could not be reported within 3 s | Fixed: 1.8 s |
| 3 | The device ended a response after 2.65 s. The mount's request for the rest took another 1.1 s, to learn the cause from the owner | Fixed: it names the content version, which the device refuses by itself |
| 4 | `ESTALE` in a phone's mount 3.16 s after its last block, while its connections reopened after the total partition | **Open.** The device ended the response after at most 1.9 s; the rest was not traced. A client of the mount sees progress only per 128 KiB |
| 4 | The wiped phone was ready 71 s after its wipe, and the restored one after 63 s. All 14 had one digest 53 s after the last restart. Two more changes followed, each of which reached all 14 within 0.3 s | **Open.** They look like new writes of a recovered phone's date pass or hashing, but were not identified. The rule was not relaxed |

The simulator's `RECORDS` seed 71426 was a real loss: a transfer made a checkpoint with a damaged manifest readable again, with filtered chunks. `be87ec0` fixes it.

### Changes to the checker

| Change | Why | Strictness |
|---|---|---|
| Devices exit 75 s after the final reads begin, not 30 | Run 1 | No rule changed. Read by someone else |
| The synthetic listing has `show:copies` | A search now lists copies once | As before |
| Final states are observed for 100 s, not 75 | In run 3 the observation ended 54 s after the last restart | Stricter: the change after 81 s would have been missed. Not read by anyone else |
| In the fault record, a power loss ends when the device listens again | At first it ended with the restart command, so in run 3 a slow read from a holder seemed to wait out a disconnection | It removes that one report. Not read by anyone else |

### Not covered

- Files were not moved, copied or trashed between separate machines, and the offline page was not under load.
- Outages lasted seconds, not 10 minutes. Only BBR was used, Wi-Fi was not shared, the NAS had 8 cores and a fast disk, and most files were synthetic.
- The limits of the third round still apply, apart from its last.

## Third round

Each run had 14 virtual machines, 3 million synthetic files and 200 s of load through the API, WebDAV and the mount. Six devices were phones, with 2 cores,
a 256 MB heap and, for the first time, a 512 MB cgroup. Each run had 22 power losses (once of all 14), 5 restores, 2 wipes, 3 freezes and 5 partitions
(halves, one-way, one device, relay-only, total). The schedule ends with a wiped phone and, within about 10 s of the load's end, two restores.
Some machines took twice as long as others for one simulator seed.

### What is promised, and what checks it

| Promise | Source | On separate machines | Elsewhere only |
|---|---|---|---|
| A saved change is never lost, and reaches every device | P1, README | Every acknowledged write, in all 14 final states | Full and damaged disks: simulator, tests |
| Concurrent edits have one winner, and losers are kept | README | Leaves and history of 101 contended notes | Width and history bounds: simulator |
| A cut-off device lists everything | P2, README | Every listing during partitions; no unexplained error | The 3 million files while cut off: `TreeIsComplete` |
| A read returns the named revision, no older than the listed one | P2, `content.md` | Every byte, also of ranges and of broken reads | Pins, thumbnails, damaged caches: tests |
| An unreachable owner is reported within 3 s, by name | P2, README, `mount.md` | Every read against the fault times; names by a script | |
| Changes appear in order; a folder never goes back; a cursor is one snapshot | P3, README | Every listing with all its pages | Sessions across devices: single-machine seeds |
| All agree within 60 s | P4, README | Paths, IDs, revisions, conflicts, notes, disks; 3 million files by hash | Clocks, time zones, locales: simulator, tests |
| A new or restored device answers `replica_behind` until it has caught up | R9, `operations.md` | Allowed only after a rollback | `accept-stale`, clones: simulator, tests |
| Files are never modified; strangers and retired devices are refused | README, `security.md` | Not checked | Tests |

### Changes to the checker

Each was read by someone who had not written it.

| Change | Why | Strictness |
|---|---|---|
| The 60 s start at the load's end or the last restart | They began after recovery | Stricter |
| Metadata is read until 75 s; the status must not change after 60 s | One reading could precede another device's recovery | Stricter |
| A state is dated from the last change of the session token before its reading | A reading takes 6 to 12 s, so only about 45 s were allowed | Looser by one reading; it trusts the token to say that nothing changed |
| File content is read last, at 95 s | A wiped owner's first read makes a new content version, and reads would hide a change that the scanner missed | Content is read later than before |
| A failure is timed from its last byte, or from a later disconnection | A reachable owner may be slow | Looser only if the owner was reachable meanwhile |
| No read may wait out a disconnection; a broken response has the 3 s too; bytes before a mount error are compared; exits are noticed at once | None of these was checked | Stricter |
| A connected owner may take 60 s to end the response for a changed file, or to refuse while it recovers | Run 5 had three such answers after 3.1 to 6.3 s, which P2 allows | Looser; they are counted |
| The mount's `ESTALE` is `revision_changed` | It was `EIO` | As for HTTP |

### Runs

| Run | Code | Phones' links | Note bytes | Writes; listings; reads | All agreed after | Result |
|---|---|---|---|---|---|---|
| 1 | `253f467` | 20 Mbit/s | 12,000 | 26,664; 42,993; 17,489 | Over 70 s | P4 failed; two errors in the mount after 3.0 and 3.1 s |
| 2 | `e1622a8` | 20 Mbit/s | 12,000 | 25,762; 43,687; 9,885 | Over 70 s | P2 and P4 failed |
| 3 | `82dedee` | 20 Mbit/s | 12,000 | 25,577; 43,778; 15,786 | Over 63 s | P2 and P4 failed |
| 4 | `4c9bd83` | 20 Mbit/s | 12,000 | 25,335; 43,587; 15,612 | 57.4 s by the digests | P2 failed; the final readings ended after 60 s |
| 5 | `bc1c8c2` | 20 Mbit/s | 12,000 | 24,582; 43,151; 15,999 | 60.2 s | P4 failed; three late answers |
| 6 | `6e3f13b` | Unlimited | 12,000 | 24,245; 42,899; 30,824 | 15.4 s | Passed |
| 7 | `5fea338` | 20 Mbit/s | 2,000 | 23,508; 42,034; 15,383 | Never | P4 failed |
| 8 | `bfc5489` | 20 Mbit/s | 2,000 | 26,280; 44,607; 19,369 | 21.1 s | Passed, with 2 late answers of up to 6.8 s |
| 9 | `bfc5489` | 20 Mbit/s | 12,000 | 24,886; 43,452; 14,424 | 55.0 s | Passed, with 5 late answers of up to 9.6 s |
| 10 | `bfc5489` | Unlimited | 12,000 | 25,456; 44,685; 31,302 | 20.4 s | Passed, with no late answer |

Runs 5, 7, 8 and 9 share one seed and schedule. In runs 1 to 3 the schedule overran the load by 17 to 23 s, which the deadline followed.
In runs 8 to 10 no failed read waited over 2.6 s for a disconnected owner; in run 9 one refusal took 2.996 s. Run 9 passes only because states are dated
from the session token, and runs 8 and 9 only because late answers are allowed. In run 8 all seven restored or wiped devices made a state transfer.

On `bfc5489`, `simulate 0 100000` passed (11,744,844 changes, 706,106 crashes, 25,021,986 states), and so did 70 seeds of `check`. The 18 planted faults
of the simulator and the checker were caught. The build without fsync was last run on separate machines in an earlier round, where it was caught.

### Findings

| Promise | Run | Cause | State |
|---|---|---|---|
| P4: a wiped and a restored computer stayed at `replica_behind` for 290 s and 142 s | 7 | Small notes left thousands of one-change batches queued, and every message from a peer walked them. The apply thread fell minutes behind, so peers counted as stalled. In a repeat, 60 of 60 stack samples were in `BatchQueue.getContiguousEnd` | Fixed in `bfc5489` |
| P4: phones at 20 Mbit/s needed 52 to 89 s | 1 to 5 | The load's 8,700 notes of 12,000 random bytes are 105 MB, against 31 MB for the files. The link alone needs 47 s for a restored phone and 57 s for a wiped one. The rest was merging (15 to 33 s at first, then 2.5 s), and compaction beside the replay of the log | Improved: 53 to 63 s from the start of the process in run 9, and 16 to 29 s in run 8. **Still bound by the link** |
| P2: refusals 3.0 to 3.6 s after a one-way partition began | 2 to 4 | The owner's last packets still arrived and counted as signs of life | Fixed in `529b7fe`: at most 2.6 s since |
| P2: `EIO` in the mount after 3.7 to 8.9 s (second round) | | Nearly all were files that changed during a slow transfer; see [saturated links](saturated-links.md) | Fixed: now `ESTALE` |
| P2: a restored phone answered nothing for 32 s (second round) | | Never found | It did not recur. For about 10 s after a power loss of all devices, a phone's rescans and reads still wait up to 11 s for its apply thread |
| Simulator: a damaged log entry was never trimmed, in 13 of 100,002 seeds of `5531b31` | | Trimming waited for compaction and the index image | Fixed in `d5d424f` |

Wrong guess: the 60 MB that a phone received after its checkpoint looked like duplicates. A histogram of one store's values showed the notes.
The workload was kept, because it is the one that failed; the runs with 2,000-byte notes are an addition, and found the worse defect.
One further run was abandoned before its load, because a machine had not finished its build.

### Not covered

- A power loss drops unsynced writes, but tears no block. The memory limit makes a phone write back earlier, and excludes its mount process and pages that the checker touched first.
- Refusals of a connected, ready owner are a violation only after 3 s. A script found them only within 4 s of a partition or a power loss, in runs 2 to 10.
- The disconnections of power losses and freezes were taken from the drivers' records, and those of partitions from the fault schedule.
- No phone was wiped in the last seconds of a load. With 12,000-byte notes and 20 Mbit/s it would need more than 60 s.

## Second round

The last run, on `3902aad`, was not clean. The states below are those at the end of that round.

Each run had 14 virtual machines of 8 cores and 3 million synthetic files, a tenth of which changed during the load. Six devices
were phones, with 2 cores and a 256 MB heap. Each run had 21 or 22 power losses (once of all 14), 5 restores, 2 wipes, 3 freezes
and 5 partitions (halves, one device, one-way, relay-only, total). Runs A, C and D share one seed and schedule, and limit each
phone to 20 Mbit/s, which the readers saturate. No earlier check had that limit.

| | A | B | C | D |
|---|---|---|---|---|
| Code | `fdedba6` | `fdedba6` | `c09c062` | `3902aad` |
| Phones' links; load | 20 Mbit/s; 200 s | Unlimited; 220 s | 20 Mbit/s; 200 s | 20 Mbit/s; 200 s |
| Writes that had to survive | 22,950 | 25,751 | 22,798 | 22,238 |
| Listings through the API; WebDAV; the mount | 28,766; 4,446; 5,845 | 32,044; 4,930; 6,595 | 28,883; 4,465; 5,881 | 28,178; 4,392; 5,764 |
| Reads; of them through the mount | 15,901; 6,425 | 26,350; 11,235 | 16,778; 6,702 | 15,498; 6,217 |
| Slowest refusal through HTTP | 1.83 s | 1.84 s | 1.83 s | 1.82 s |
| Failures later than 3 s (P2) | 21 | 50 | 7 | 4 |
| Last phone recovered, after the last fault | One after about 75 s; one had not by 70 s | Before the load ended | 64 s | Within 52 s |
| P3 | Held | Held | Held | Held |
| P1 and P4 | Reported | Held | Reported | Reported; see below |

In A, C and D the schedule overran, and the last restart came 3 to 7 s after the load. Each driver reads its final state 30 s after the
load, or once its device has recovered. In D, twelve devices so read theirs before two restored phones had recovered and scanned
their disks, and the checker reports 280 violations of P1 and 28 of P4; those that it prints concern files on these two disks. Checked
against the final state of one of the phones alone, read 42 to 54 s after the last fault, no write is missing. Afterwards all 14 listed the same
3,110,945 synthetic files as the disks. So D shows no loss, but **does not show that all 14 agreed within 60 s**.

On `3902aad`, `simulate 0 100000` passed (11,744,952 changes, 703,604 crashes, 24,885,873 states), and so did 19 seeds of `check`.

| Promise | Run | Cause | State |
|---|---|---|---|
| P4: phones stayed at `replica_behind` | A | Two phones took a third, itself recovering, as their source, and fetched three checkpoints each. The log that they needed next was trimmed meanwhile | Improved: connected peers hold back trimming, and a source postpones its checkpoint. Recovering sources are avoided |
| P4: the same, for 64 s | C | Behind a slow link all peers measure as slow, so the source was a phone again: 48 s for one checkpoint | Improved: peers report whether they have a fast link. A change of source still starts a new stage, and one phone in D still needed two transfers |
| Simulator seed 75213: a damaged batch stayed in the log | `c09c062` | The first fix postponed trimming along with the checkpoint | Fixed |
| P2: `open` in the mount failed with `ESTALE` after 3.1 to 3.9 s | A, B, C | The owner served a size that was not listed yet. The time fits three tries by the kernel, each waiting over 1 s | Fixed: each waits 0.7 s. None was late in D |
| P2: a restored phone answered no read of its files and no rescan for about 32 s | B | Not found. It sent heartbeats, and its own listing lagged. An index rebuild in the small heap is a guess | **Open.** It did not recur |
| P2: reads through the mount failed with `EIO` after 3.7 to 8.9 s | A, C, D | Not traced. They occur only with saturated links, so presumably a slow transfer was cut off; the checker counts from the start of the file | **Open** |

Each change was measured by one run, and the three of the first row only together. The preference for fast links and the mount's timeout have no test of their own.

### Review

Every change to a test, the checker or the simulator since `0a26d8e` was read by someone who had not written it. Each is as strict as
before, or stricter, but for one: `WatcherTest` now waits for the last size of a busy file, whose check may be postponed by 5 s.
Reading the admission chains, the end of recovery, the index image, the synced sequence file, the checkpoint format and the relayed
confirmations found no defect. That reading also passed the trimming rule behind run A's failure.

### Not covered

- No run with unlimited links was made on the final code. Phones had no 512 MB limit.
- On separate machines the checker's 60 s begin once every device has recovered, and it reads each final state once. Recovery times were taken from the drivers' records.
- Sessions moved between devices only in the small single-machine seeds.
- Wrong clocks, full or damaged disks, clones, bundles, pins and refusals of non-members were left to the simulator and the test suite.

## First round

On `7699c33`: two such households with unlimited links (43,450 writes, 69,024 listings, 54,711 reads), 193 seeds of `check`, and 100,000 of the simulator.

| Finding | How it ended |
|---|---|
| P2: a read through the mount failed after 4.8 s, because a broken response was resumed | Fixed: a response that stalls for over 0.5 s is not resumed |
| P4 and P1, seed 3062: a restored device knew no current member and refused them all. Six further seeds reached no verdict | Fixed by [admission chains](admission-chains.md); see [the sweeps](checker-sweeps.md) |
| P2: one of 2,281 refusals took 3.38 s, as its owner was cut off during the request | [Shorter timeouts](refusal-deadline.md) |
| The simulator ended 10,236 stalled recoveries with `accept-stale` | A violation of P4, fixed; see [the simulator](simulator.md) |
| `6de48d3` exempts a wiped owner, until its volume is attached, from reading what is on its disk now | Kept: P2 does not contain that rule |
