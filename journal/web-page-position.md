# The web page: staying on entries while files arrive

The page kept its position and selection as indexes. Photos that arrived above the viewport moved the view; after 300 the selected entry
was outside the loaded window, so the selection was dropped and a note that was being typed was saved cut off.

| Option | Verdict |
|---|---|
| Find the old entries in the new response | Not enough: it fails once more entries arrive than the window's margin of 150 |
| Keep a cursor, and so the old snapshot | Not built: nothing new would appear |
| Ask for an entry's index, then for the page | Not built: two round trips, from two snapshots |
| List around one entry | Not built: sorted by modification time, saving that file would carry the view to the top |
| Send five entries with their old indexes; the server moves the offset by their median shift | Chosen. The same request restores a position after Back, and finds a linked entry |

In a grid, following "the first visible entry" drifts: one arrival moves it one column, its predecessor becomes the first, and the view never scrolls.
The followed entry is therefore kept for as long as it is visible.

Directories come first by splitting the listing's one cached order in two, so no second order is sorted or stored.

## Cost

A folder of 1,000,000 synthetic files without annotations, by capture date, 340 entries at random offsets over loopback, at a load average near 45.
The variants alternated; each figure is the range of the medians of four rounds of 60 requests.

| Request | Time |
|---|---|
| Plain | 5.5 to 6.1 ms |
| `directories_first` (the folder has none) | 5.6 to 6.8 ms |
| Five `anchors` | 6.2 to 7.0 ms |
| `annotations` | 8.0 to 9.4 ms |
| All three, as the page sends | 8.5 to 9.9 ms |

The slowest requests were in the first round: 85 ms plain, and 257 ms with `directories_first`.

## A video whose owner stops

Tried by hand with a 334 MB video: kill the owner, seek to 200 s, start the owner. Both browsers named the device within 5 s.
Chromium resumed at 200 s. Firefox first resumed at 0, because a seek that never ends fires no `timeupdate`; with `seeking` recorded too, it stayed
at 200 s without data. Unloading the removed element fixed that. The suite covers only a video that is opened while its owner is away, because
a failure during playback needs a file larger than the browser's buffer.

## A text preview cut to its old length

The browser's cache shortened the requested range to the length of the version that it held. Ranged requests now bypass that cache.
