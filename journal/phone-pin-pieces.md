# Phone pins in pieces

**Problem.** A pinned file was one blob, stored after its last byte, under its ID and revision and with the response's headers. A video that took longer than one visit never arrived.
A move needed room for a second copy, because Chromium copies a blob that is stored again. A rename kept the old media type.

**Design.** A small record per file refers to pieces with the key `[content version, end offset]`. The last key is the offset at which to resume, with `If-Range`. The record is written last.
A rename or an adopted move rewrites only the record. A reader streams the pieces of its range.

| Option | Why not |
|---|---|
| A new object store | It needs a new database version, which an open tab of the released page blocks. Pieces use compound keys in the store of the records instead |
| The origin's private file system | It is reached through `navigator.storage`, which WebKitGTK lacks |
| Pieces of a fixed size | At 200 KB/s, 4 MiB take 21 s, so a short visit would store nothing. A piece ends after 4 MiB or 2 s |
| Converting released blobs at the upgrade | It rewrites every pinned byte, and needs room. A record with inline bytes stays valid, as for thumbnails. Such a file still needs room for a copy when it is renamed or moved; without it, it keeps its old type, or is downloaded again |
| Asking the device for a renamed file's headers | `HEAD` needs the owner. The page has a table of the types that it leaves to the browser, and a test compares types and policies with the device's |

**Memory.** With blobs as pieces, the processes of Chromium grew by 931 MiB while storing 2 GiB over loopback, although the page held one piece at a time.
With array buffers of 4 MiB they grew by 214 MiB. A buffer counts towards the next garbage collection, whereas a blob is a small handle to memory in another process. WebKit also refuses to store blobs in a private window.

| Pieces | Growth in MiB; the limit is 286 |
|---|---|
| 4 MiB | 183, 218, 245, and once 294 |
| 4 MiB, each buffer freed with `transfer(0)` | 559, 808, 817. Probably fewer collections ran, which the browser's own copies need |
| **1 MiB** | 150 to 241 in seven runs |
| 512 KiB | 149 to 207 in four runs, with twice the transactions |
| Records of 60 kB | Did not finish within two minutes |

## A move without a digest (open)

In one history, `inbox/a` moves to `archive/a`. In another it is deleted, and a different file with the same name, size and mtime appears there. If the owner stops before it has hashed the new file,
every other device has the same records in both. Opening the stored bytes would be wrong in the second, so the phone refuses in both and names the owner.

That proves a limit only for a move between two devices, whose source cannot know of the destination. Within one device, the owner could withhold the deletion and the new entry until it has hashed the file.
It does not, because moving a terabyte between two of its disks would then leave the tree stale for hours. So that case is a known issue, and its script is expected to fail.

## A pinned group after a regrouping

A group's ID contains its path, such as `2019/06`, so regrouping ended the pin. Mapping it to a new group fails when no group has the same files, as after `year,month` becomes `kind`.
Keeping only the stored files would leave the pin incomplete for good. The names in the ID are now read as a filter over the folder's files, which needs no new stored state and so covers existing pins.
Such a pin costs a pass over its whole folder per plan. A device or extension that is named like a year is read as one, and then matches nothing, as before.

**Freeing each buffer at once failed.** On a machine with ten runnable threads for each core, the growth was once 296 MiB. Detaching every received buffer and every stored piece with `ArrayBuffer.transfer` raised it to 576 MiB in one run, probably because the buffers are what triggers the collection of IndexedDB's own copies.
