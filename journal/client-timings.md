# Timing the clients

**Problem.** The API had been timed at 3 million files, but the command line, the mount, WebDAV and the web page had not.

**Method.** One device of the benchmark household (3,088,802 files) ran alone in a network namespace, so it was also cut off from its 13 peers.
A second device held 100 real files. Each figure is the wall time of the whole client process, or in the browser the time to the first frame with every cell filled.
Three consecutive runs each, on 32 cores shared with other work: the load average was 33–39 for the command line, 20–28 for the mount and 17–21 for the rest.

| Milliseconds | 100 files | 3.09 million files | Limit |
|---|---|---|---|
| `ls -l`, small directory | 212, 219, 235 | 223, 192, 195 (load 21) | 300 |
| `ls -l --limit 200`, folder of 1,958,002 | | 223, 222, 258 | 300 |
| `ls -l`, all 100,000 entries of a directory | | 1,699, 1,767, 1,923 | |
| `find WORD --limit 200` | 215, 206, 195 | 227, 206, 216 | |
| `stat` | 184, 190, 192 | 212, 199, 188 | |
| `du` | 195, 183, 182 | 512, 514, 510 | 2,000 |
| `whereis` | 205, 195, 181 | 286, 254, 265 | 2,000 |
| `duplicates` | 199, 196, 193 | 828, 893, 698 | 2,000 |
| `find copies:1 --limit 200` | 215, 236, 200 | 1,099, 220, 233 | 2,000 |
| `cat`, refused | | 214, 205, 228 | 3,000 |
| Mount: `ls -l`, small directory | 99, 47, 25 (100 entries) | 15, 8, 7 (5 entries) | |
| Mount: `ls -l`, 100,000 entries | | **2,213**, 1,205, 1,176 | 2,000 |
| Mount: read, refused | | 17, 9, 12 | 3,000 |
| `rclone lsjson`, small directory | 144, 115, 97 | 110, 105, 106 | |
| `rclone lsjson`, 100,000 entries | | 6,312, 6,074, 6,116 | |
| `PROPFIND` of the same with `curl` | | 450, 562, 511 | |
| Web page: first load, new browser profile | 338, 217, 254 | 393, 371, 244 | |
| Web page: reload | 202, 154, 124 | 154, 154, 129 | |
| Web page: open a folder (100 and 1,958,002 entries) | 70, 55, 42 | 67, 47, 42 | |
| Web page: search (11 and about 20,000 matches) | 67, 44, 25 | 83, 137, 62 | |

The device sends the 100,000 entries in 0.5 s; the rest of rclone's 6 s is spent in rclone.

**Page files.** They were sent `no-store`, and now carry an ETag with `no-cache`. A reload transfers 20 kB instead of 207 kB.
On loopback its time did not improve (124–149 ms before); a phone's slower link was not measured. `max-age` would save the requests too, but could mix the modules of two releases.

**The first listing in a mount still misses 2 s.** Over 13 new mounts it took 1.5–2.6 s (median 2.2), and later listings 0.8–1.5 s.
JIT warm-up was the wrong guess. After the same process had listed 81,335 other entries twice, the first listing still took 1.9–2.1 s against 1.2–1.3 s for the second,
and the system time of `ls` alone was 0.93–0.97 s against 0.58–0.60 s. Most of the cost is therefore per new entry, presumably the kernel's inodes and libfuse's nodes.

| Tried, not kept | First listing, seconds | Unchanged, alternating |
|---|---|---|
| `-XX:CompileThresholdScaling=0.2` | 2.49, 2.26, 2.14 | 2.33, 2.39, 2.33 |
| C1 only with the client's AOT cache; the serial collector | 2.17; 2.21 | 2.21, 1.95 |
| Pages of 2,000 instead of 10,000 | 1.99, 1.60, 1.77, 1.44 | 2.06, 2.06, 2.05, 1.48 |
| The same, ten pages ahead | 2.21, 2.59, 2.38, 2.18 | 2.19, 2.10, 2.61, 2.37 |

Smaller pages gained about as much as the noise, and would make a slow reader of a directory of 4,000 entries, instead of 20,000, depend on a cursor that can expire.

**Packages.** The archive and the unpacked Debian package ran as two devices outside the checkout, without `JAVA_HOME`: `init`, `invite`, `join`, a volume, a rule folder,
equal bytes through `cat` and the mount, and a listing after the owner had stopped.

[The mount's first listing](mount.md#the-first-listing) has since been shortened.

## A leaner WebDAV response

`rclone lsjson` read variants of the 100,000-entry response from a server that had them ready, twice each:

| Response | MB | Seconds |
|---|---|---|
| As sent | 48.8 | 7.3, 7.2 |
| Without `displayname` | 43.4 | 6.5, 6.4 |
| A default namespace in place of the prefix | 44.4 | 6.6, 7.1 |
| Also without `getetag` and `getcontenttype` (prefix kept) | 33.9 | 5.7, 5.5 |

Even the response without entity tags leaves three quarters of the time, which is rclone's own. Nothing was changed: a tenth is not worth a property that untested file managers may show.

## Copies on a phone

`ReportBenchmark` (a fifth of the files copied) took 1.3–2.7 s once warm, nearly all in cache misses on one core. Real households are worse: a backup of the NAS duplicates everything.
So the second measurement is a real process with a phone's limits and two equal volumes of 1.5 million files; three starts, three commands each, wall time of the command.

| Version | `ReportBenchmark`, warm | `duplicates`, all copied | `find copies:1`, all copied |
|---|---|---|---|
| Original | 1.3–2.7 s | | |
| Scans on both cores | 1.1–1.8 s | | |
| Filter probes in batches of 64, without branches | 0.8–1.3 s (one run 2.8) | 1.4–3.1 s | 1.7–2.6 s |
| Partition labels kept, so two hash passes in place of four; a hash table in place of the sort | | 1.0–1.9 s | 1.4–1.8 s |

The hash table also yields the groups in row order, which saves the reader a cache miss per group. The first report after a start is the slow one, because the JIT compiler takes the second core.
`du` takes 0.4–0.6 s and `whereis` 0.3–0.4 s there.

## A repeatable benchmark

`./hometree bench clients` replaces the hand-made timings. Its first run at 3 million files showed three gaps between the small and the large tree.

**`hometree ls -l` of 100,000 entries** fetched, parsed and printed pages of 10,000 in turn. It now fetches pages of 2,000 while it prints the previous one, and skips the escaping of printable ASCII.
Four alternating runs with equal output: 0.90–0.94 s before, 0.43–0.47 s after; a small directory took 0.11 s on both sides. The steps were not measured apart.
What is left is 0.11 s of start-up, and 0.27 s in which the device's answer and its parsing alternate, because each page needs the previous page's cursor.

**The mount's first listing** is in [the mount's entry](mount.md#counting-the-requests).

**`rclone lsjson` of 100,000 entries** cannot be fixed here. rclone sends an `allprop` request, reads the whole response, and uses more CPU time than wall time. From a server that had the responses ready, twice each:

| Response | MB | Seconds |
|---|---|---|
| As sent | 47.4 | 6.2, 6.1 |
| A default namespace, and `<resourcetype/>` | 41.6 | 6.1, 5.9 |
| Also without `displayname` | 37.5 | 5.6, 5.3 |
| Only what rclone needs: type, length and time | 28.8 | 4.6, 4.6 |
| No WebDAV: a local directory of 100,000 files | | 1.4 |

The smallest response saves a quarter, and RFC 4918 requires `allprop` to return the entity tag and the content type. rclone 1.73 took 6.4 s where 1.60 took 7.9–8.5 s on a loaded machine.

## A new user's walk

The Debian package and the archive ran as two devices in two network namespaces, with real directories: the README, a lost link, new addresses on both sides (mDNS reconnected them in 10 s), the mount, and the web page at desktop and phone widths in both colour schemes.

| Found | Change |
|---|---|
| `hometree` alone and `hometree help` were usage errors, and `invite` did not say what to do with the code | Both show the help; `invite` names the next command on standard error |
| The WebDAV password could only be read from `api.json`, with a documented command that needed `HOMETREE_HOME` | `hometree webdav` |
| Losing the network logged a stack trace of JmDNS | Only with `--verbose` |
| A file that left the tree and returned had its conflict listed once more each time | An alias's conflict is left out once its target has the attribute |
| A laptop could not see the NAS's scan | The report of absent volumes carries the running scans |
| Narrow lists had no date or size, and cut "Needs desktop" short; a grouped photo folder opened as a list; an empty household offered search examples | A second line; a grid with covers; "Add a volume" |

A default for `volume add --name` was rejected: the name decides whether a marked directory is adopted or is a copy.
Rules, sizes, invitation codes and `.hometreeignore` gave the same results in their variants of line ending, spacing and encoding. A path with a trailing space or carriage return is refused, and the message shows the character.

## The machine against the code

On 6 cores of a busy host, `ls` took 359 ms and the mount's first listing 2.23 s. Alternating runs against the release `9e3c914` separate the two:

| Medians | Slow machine: release | `bfc5489` | Faster machine: release | Earlier commits with these changes |
|---|---|---|---|---|
| Mount: first `ls -l` of 100,000 entries | 2.74 s | 2.25 s | 1.69 s | 1.35 s |
| `ls -l` of a small directory | 311 ms | 316 ms | 110 ms | 114 ms |
| `ls -l` of 100,000 entries | | | 0.91 s | 0.44 s |

On six machines with 8 cores the medians were 292 ms and 1.94 s. The first round, straight after the set-up, was usually the slowest.
From a shell, against an empty tree, `ls` took 206 to 277 ms on a seventh.
