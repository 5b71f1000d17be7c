# Uploads

The tree had no way to take a file. An upload must be durable with its record and its SHA-256 before it is acknowledged,
and a paired phone must write only in its directory. The options below were weighed by reasoning; only the chosen ones were built.

| Question | Options | Choice and reason |
|---|---|---|
| Staying inside the root | `SecureDirectoryStream`; native `*at` calls; a descriptor used through `/proc/self/fd` | The last. The first has no `mkdir` or `link`, and the second repeats the JDK's file operations. [Other systems](#macos-and-windows) lack `/proc` |
| Keeping the old file | Two renames and an intent log; a hard link, then one rename | The link. Two renames leave an instant without the name, and need recovery. exFAT has no links, so there the old file is copied |
| Few syncs for many files | `syncfs`; concurrent fsyncs | Concurrent fsyncs, which the journal commits together. `syncfs` also waits for every other program's writes |
| Who writes the record | The upload, in its own transaction; the scanner, on request | The scanner. It stays the only writer, so markers, drives, identity and capture dates need no second implementation. It costs a second commit for the digest, which a group of files shares |
| Who may make a volume writable | A replicated property; that and a file on the disk | Both. With the property alone, a stolen member could make a host write in an ordinary volume |
| Quota | A counter for each phone; the size of the directory | The directory, derived from records, versions and reservations. A counter must survive crashes and moves, and would not fall when the owner files photos elsewhere. Phones that share a directory share its usage |
| Identity of a resumed upload | Its SHA-256; its path and size | Path and size, with the digest in the last part. Hashing then overlaps sending, and a picker that changes mtimes does no harm |
| tus | The library; `offset` on one `PUT` | `offset`. The library stores the parts where they arrive, and that member is often not the host |
| Expiry of versions | After a time if another copy exists; never | Never. The other copy can vanish afterwards, and versions count towards the quota |

## macOS and Windows

At first they only checked each directory before using its path, so a swap for a link in between redirected the write. `DirectoryHandle` now has operations on names instead of paths.

| System | Option | Verdict |
|---|---|---|
| macOS | `/dev/fd/N/name`, or `/.vol/DEVICE/INODE/name` | The first is no directory there. The second is translated into a path, and exFAT lacks it |
| | `SecureDirectoryStream`, which JDK 24 added there, and a second descriptor for `mkdirat` and `linkat` | Chosen. The calls are POSIX, so the tests run them on Linux |
| Windows | Handles that deny renaming, with the JDK's operations by path | Not enough: an empty directory can become a junction in place, with an access right that no sharing mode denies |
| | Those handles, and `NtCreateFile` and `NtSetInformationFile` relative to them | Chosen. A `FileChannel` needs a path, so a relative handle of the file keeps its directory from being empty meanwhile. Tested under Wine, which has no junctions |

On Windows, listings and attributes are still read by path. A junction can falsify those, but no write follows it.

## Wrong guesses

- exFAT was expected to refuse `a:b` with EINVAL. Its FUSE driver answers ENOENT, which reached the client as 404.
- An acknowledged path was the path on the disk. The tree lists a name that looks like one of its own suffixed names under a further suffix, so that path did not resolve.
- `Trip/` and `TRIP/` in one upload became two directories with suffixes. Parents are now resolved in the tree.
- The first quota ignored the parents that an upload creates, so one empty file could bring 1,500 directories.

## Measurements

`experiments/uploads/measure.py` compares `put` with plain TCP on a shaped link, and times a photo until three devices list it in "Photos 2019".
On a machine with a load of about 90 on 32 cores, 30 photos of 20 KB took 0.15 s in the median and 0.53 s at worst, from the start of the request.

On an idle machine at 1 Gbit/s, in three runs, 200 files of 4 MB reached 91 to 92% of TCP's rate, but one file of 1 GB only 80 to 87%. Repeating that `put`, which sends nothing, took 8.5 to 9.5 s.
So the limit was the command's SHA-256: commands run without the optimizing compiler, and only that uses the processor's SHA instructions. `put` and `backup` now have it.
For 500 MB on a busy machine, in three alternating runs, the command's CPU time fell from 5.4 to 6.7 s to 1.0 to 1.2 s. That of `backup list` stayed at 0.5 s.
On an idle machine, in three alternating runs, the file of 1 GB then reached 95% of TCP instead of 86 to 91%, and repeating its `put` took 1.5 s instead of 8.4 to 9.1 s.
