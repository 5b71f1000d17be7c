# A phone claimed more than it held

**Problem.** The page showed the paired device's `availability`, so an unpinned file was "On this device". It confirmed an edit in evictable storage exactly as a delivered one.
It kept a database connection that the browser had closed, and failed where `navigator.storage` is undefined.

| Question | Chosen | Rejected |
|---|---|---|
| Marks | One wrapper around the phone's transport rewrites every entry of a response from the phone's stored files | Changing each view misses the reports. Changing the device's answer does not mark what the phone has |
| Closed connection | Reconnect once when starting a transaction throws | The `close` event, which was there: iOS does not fire it |
| Confirmation | Without persistent storage, wait for the delivery; if that fails, say "only in this browser: at risk" | Refusing offline edits there. Most tabs are never granted persistence |
| Export | The queue as JSON with its delivery IDs and one SHA-256 | Validating each member, which accepts a damaged note |
| Installing first | The sign-in page links the manifest of `/`. That page has its own service worker, and an installed one continues to the last pairing's path | Starting at `/login/`, which no service worker serves, so the installed page would not start offline |

The installation was tested in Chromium with `navigator.standalone` and the display mode simulated, not on iOS.

## No fix exists for an edit whose storage is deleted

Take two offline phones, one of which has queued a note. After the browser has deleted the origin's storage, both phones and all devices are in the same state, so nothing can deliver the note.
A page cannot write outside its origin's storage without a user's action. Likewise a new origin cannot read the old one's storage, and the old page cannot learn the new address.
The defined outcome is the mark "at risk" and the export. `PhoneEvictionIT` pins it for both.

An earlier version of this argument also covered the loss of the database alone while `localStorage` is full. That was wrong: the page owns that storage, so the second copy of the edits now evicts every key that is not the page's.
Its bound of 2 million characters remains, because the quota is finite. Edits beyond it are at risk like any other.

## An edit that describes no file

Version 0.2.0 queued only an ID. If that file had left the tree, the edit was refused, because being accepted depended on having an anchor. The two are now separate, and the edit is a missing entry without a name.

No fix exists for a limited phone. The tombstone of a file without annotations has no parent or name, so a file that was in the phone's folders and one that never was leave the same record, and 0.2.0 sends only the ID.
Accepting the first edit therefore accepts the second, which is outside the grant, and which a concurrent annotation of that ID would attach to the file. The old page delivers before a new one could add a description.
The edit is refused and "Offline" keeps its text. `OfflineApiTest.limitedClientsEditThatDescribesNoFileIsRefusedOnceTheFileHasGone` pins both histories.

## Answers of the page

- A preview remembered only an ID, and a save that deletes first gives a new one. While it is open it now also follows the path. The selection does not, because an action must apply to what was chosen.
- "Not connected" covered five causes, all of which the status already distinguishes.
- Escape did not discard an ordinary note, as first guessed. It closed the dialog of a conflict, whose `close` handler was "Discard mine". It saved half a tag because closing the sheet blurs the input.

## A page that was left blocked the next one in WebKit

The WebKit case failed once on a loaded machine. Six copies on four cores, with four more navigations each, all hung. The first guess was a request that a change of member had aborted.
The held locks showed instead that every task waited for IndexedDB. The page now ends its transactions at `pagehide` and starts none until `pageshow`, and all six pass.
That fits a page in the back/forward cache keeping its transactions. A write of the outbox is committed, and any other transaction aborted.
