# Matches that stay wrong

Each has a test in `IdentityLimitsTest` that is expected to fail.

## A rotation shares annotations with the new file

**Found by** the simulator: `FILES` seeds 1078933 on `298e23a` and 1205461 on `b21fe93`.

**Cause.** `mv f f.1; write f` is a rotation, and also a save that keeps the original. The test runs the same commands for both, so no fix exists.

| `KeptOriginalMatcher` | Failing seeds of 2,500 from 53,000,000 | Failing cases of `KeptOriginalTest` |
|---|---|---|
| Connects both files | 0 | 0 |
| Connects none | 0 | 12 |

It stays: without it, such a save leaves the annotations and album links on the old version only, and nothing lists them as missing.

`FILES` seed 61001018 on `d0cda543` probably has this cause too; the matcher was not traced. `renamed10/file5` got a hard link, and 6 ms later was swapped with `file5`.
The scanner recorded that `file5` moved into `renamed10`, and gave the linked file a new ID at `file5`. That was then saved in place, and shared the other's annotations.

## A name that is saved often after its content moved

**Found by** the simulator: `FILES` seed 41000193 on `bf24f69`.

**Trace.** The annotated `file2` was swapped to `rotated9`. Before a scan, a branch switch deleted that name and rewrote `file2`, which was recorded as a save.
180 ms later the old content returned at `rotated9` with a new inode. `file2` then got five more revisions within a second. The rating stayed with the name.

**Cause.** `ReplacedContentMatcher` needs the revision before the save, and a disk entry retains four.

**Not built.** The histories of the anchor and digest retain the content, but not the time of the save, without which every copy would match.
Keeping the pair in memory until its digest arrives needs a round of the matcher within that second, and the trace shows none.

## A rename before the owner has seen the annotation

**Found by** an independent test.

**Cause.** The owner was reinstalled before it recorded an inode or digest, and the file was renamed. Only the size and mtime are left.

**Not built.** Files that a program creates together share both, so that match could annotate an unrelated file. The tag is listed as missing, and `missing attach` restores it.

## A copy that is rewritten on the original's last day

**Cause.** A copy, its rewrite and the original's deletion leave the same records as a move and an edit whose old owner scans late. Nothing records when an unchanged file was last seen.

## A volume that is removed and restored

**Cause.** A removed volume's files count as deleted, so their copies get the annotations. As after a restore from the trash, the edges stay.

**Not built.** An edge does not record its cause, and removing one is a rejection, which would keep the annotations from reaching that copy when the volume is really lost.
