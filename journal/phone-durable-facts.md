# What a phone must not infer

Nine scripts of an independent test had three causes: an edit's bases were inferred from the session, facts that guard IndexedDB were in `localStorage`, and stored data had no owner. The options below were compared by reasoning; only the chosen ones were built.

## An edit whose base the member lacks

| Option | Result |
|---|---|
| Apply it, as before | A removal writes nothing, and its receipt keeps it from ever being applied |
| Write the removal without its base | It becomes a conflict with the value that the person saw and removed |
| Refuse it as `replica_behind` | It stops the whole queue for as long as one member is off, also after a person has chosen to go on without that member |
| Put the exporting phone's token into the export | The importing phone stops listing, for good if a change is lost |
| **A code of its own, `missing_base`; the edit waits and others pass it** | Chosen |

The wait ends when the base arrives, or when every active member is connected and none is ahead. `sync accept-stale` does not end it, because it does not say that the change is gone.
The cost: an edit that replaces a value of a dead member now stays pending until that member is retired, and edits of different entries can then arrive out of order. A member that is behind the session still takes them only in order.

The member does not test `base_deliveries` here: a refused edit never gets a receipt. The page holds back the edits that name a waiting one. When a base leaves the outbox, or is left out of an export, its dependants get its receipt as `base_changes`.

## A session that survives a kill, with full storage

| Option | Result |
|---|---|
| Write it into the reserve | It fails once the quota is below the usage, which is the reported case |
| Show only what two members hold | A full phone would list nothing new while only the NAS is on |
| Ask after an unclean exit | The mark of a running page would be in `localStorage` too, and phones end pages without an event all the time |
| A cookie | Chromium writes them after 30 s, reports no completion, and allows 4 KB |
| **The navigation preload header of the service worker's registration** | Chosen, where IndexedDB refuses the write. It has no quota, belongs to one pairing, and its promise resolves once the browser has stored it |

The header is never sent, because preloading stays off. In Chromium it survives a kill; a power loss and other browsers were not tested. A page with full storage and no service worker still has only `localStorage`.
Tokens are opaque, so each saved one has a version, and `localStorage` has the version that its own token covers.

## The owner of the stored data

A database for each pairing would isolate them fully. But a phone that is paired again would download its tree and pins again, nothing would delete the old database, and the outbox would have to move between databases.
So one key names the owner. An unlimited pairing takes the data over, and a limited one starts empty. The cost: of two pairings in one browser, only the one that synced last lists offline.
