# Responses that could mix two contents, or end early

## A write that changes no timestamp, during the first read

**Problem.** The owner compares each chunk with its earlier reads, so a first read had nothing to compare with. A response could have the start of the old content and the end of the new.

**Rule.** Every chunk of a response is read twice, and all first reads precede all second reads. If they agree, the file held those bytes between the two passes, unless a write was undone meanwhile.
A writer that has stopped halfway leaves a state that the disk really holds, and any other program reads the same.

| Option | Result |
|---|---|
| Hash the file before the first byte | A 40 GB video on a 150 MB/s drive starts after 270 s (computed) |
| One second pass before the last chunk | The same wait at the end, where the reader gives the owner 60 s |
| The reading device confirms its cache a second time | One more round trip per 256 KiB for each first read from a Mac or a Windows computer, and the cache is complete before it is verified |
| A rolling checksum in each reader of the owner | Misses a response that is half cached, or that reconnects |
| **Each chunk of the last 1/256 of the file waits for one slice of the second pass** | Chosen. It uses the checksums that the owner keeps per version, so streams, caches and pins need no change. A run waits for at most 64 MiB |

The owner cannot know where a range ends that stops before the last chunk, so the device that sends the response applies the same class to that range.
The checksums of a file above 8 GB do not fit into a heap of 256 MB, so an evicted block of 16 MiB leaves one hash. That covers 270 GB of concurrent reads at that heap, and grows with it.

**Cost.** Twice the disk reads on those file systems. No further byte travels unless the range is bounded and exceeds the cache.

The thumbnail of a copy had skipped the check that a read through that copy makes. Both now use it.

**Tests.** `HiddenWriteTest`, `CopyFallbackTest.refusesTheThumbnailOfACopyAfterAHiddenWrite`.

## A resumption that names no version

The page and `get` already named the revision. Each response now has a `Content-Location` that does, for the API and WebDAV alike.
A redirection to it was rejected: `curl -C -` and rclone resume with the URL that they were given, and a client that follows no redirection would break. A WebDAV `href` must name the resource, not a version.

**No fix can exist for a bare range.** Take a file that changes from A to B, and a device that receives `Range: bytes=500-` for its path.
In one history the client holds 500 bytes of A, from another device that is now off. In the other it holds nothing and wants the end of B, or holds 500 bytes of B.
The device has the same state and gets the same request, and must answer the second with B. The same holds on one device once it has sent the last byte, since it cannot see what the client stored.
Unfinished responses could be remembered without a bound only with unbounded storage. The table of 1,024 stays as a guard.

**Tests.** `ContentApiTest.contentLocationResumesOnlyItsRevisionThroughAnotherDevice`, and the `IsANewRead` tests of `AbortedTransfersTest`.

## rclone keeps a file with a hole

**No fix can exist on the server.** One range must fail, because its bytes no longer exist. rclone 1.60 leaves the output at its full size. Its retry sends one `PROPFIND`, finds the sizes equal, and exits with 0.
A second rclone with a complete copy sends the same `PROPFIND`, so neither a false size nor a refusal is right for both. If the network loses a range that the device has sent whole, the device sees no failure at all.
Where the device refused the range itself, it could go on to refuse that client's `PROPFIND`. But the file with the hole stays on the client's disk, so a run on any later day, or through another member,
finds the sizes equal too. The refusal would have to last for ever and on every member, for a client that has no identity beyond a password which all its runs share.
Avoiding the refusal needs the old bytes, which a rename over the file has freed unless the device keeps every file open that a client has ever begun to read; a write in place destroys them even then.
Withholding the last range until the others are sent would stall a player, whose first request is often for the end of a video.

**Test.** `cases/content/rclone_retries_refused_parallel_download.py`.

## A paused player

Jetty applies the idle timeout to a blocked write, so a pause of 1 minute on the LAN listener, or 10 on loopback, truncated a video. Raising the listener's timeout would also let unauthenticated connections stay.
A file's body now has its own timeout of a day. TCP's window probes end the connection of a client that has gone. Test: `PausedResponseTest`.

## A future mtime

`Last-Modified` was capped at the present, and then failed as `If-Unmodified-Since`. Capping the comparison too fails one second later. Ignoring a future mtime would admit a resumption into a replacement that has one.
The header is now omitted while it would be in the future. Test: `ContentApiTest`.

## Pins and thumbnails after a write that changes no timestamp

**No fix can exist while the owner is unreachable.** In one history a program writes to a file through a shared mapping on tmpfs; in the other nothing happens. The file's status is equal and no notification is sent, so the owner observes the same
until it reads those bytes, and every other device until it hears from the owner. A pin and a cached thumbnail must be served offline in the second history, and so are served in the first.
Reading every pinned file again on a schedule, or at each request while the owner is connected, would shorten the interval and leave this pair. The defined outcome is that the tree, pins and thumbnails all stay at the listed version
until the owner is asked: `pinHoldsTheListedVersionUntilAReadFindsAHiddenWrite` and `thumbnailShowsTheListedVersionWhileTheOwnerIsUnreachable` in `HiddenWriteTest`.

**A thumbnail whose owner is connected.** On Windows and macOS every file may hide writes, so the confirmation runs for each tile of each grid.

| Option | Result |
|---|---|
| Render it again | As slow as an uncached screen, below |
| Compare the file's digest | Reads all of each video |
| Ask every owner about every cached thumbnail | Wakes the disks of a Linux NAS, which hide nothing |
| **A trailer of the cached JPEG names the chunks that the renderer read, with a hash** | Chosen. The owner reads those and decodes nothing. The trailer travels with the thumbnail, so only such a file costs a request |

Seconds for 48 thumbnails on the owner, 2 cores of a busy machine, two runs each (`harness/peers/thumbnails.py`). The files were in memory, and tmpfs stood in for Windows and macOS:

| Files | Uncached | Cached, not confirmed | Cached, confirmed |
|---|---|---|---|
| Photos of 4.3 MB | 7.4 to 10.8 | 0.20, 0.12 | 0.46, 0.58 |
| Videos of 98 MB | 6.0 to 9.5 | 0.16, 0.15 | 0.72, 0.78 |

The confirmation reads 206 MB of those photos and 805 MB of those videos, which a cold disk of 150 MB/s supplies in 1.4 s and 5.4 s (computed).
A thumbnail from a copy or from an unconfirmed cache gets an empty trailer, and is replaced at its owner's first answer. That of a file that hides no write ends in a mark, so one with neither is from 0.3.0, and is requested from its owner once more.

**A repeated `pin`** has the owner compare each stored chunk, and is not ready until then. Four files at a time failed `PinResumptionTest`: opening a renamed file can replace its version, which is then unreadable offline.
So one file is confirmed at a time, and its replacement is fetched before the next.
