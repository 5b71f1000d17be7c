# A slow listing of the mount fetched each entry six times

**Found by.** The [full-size check on one machine](../full-size-on-one-machine.md).

**Symptom.** On busy devices, listing a folder through the mount took up to 10 s. On one device its median was 1.9 s, against 0.24 s through WebDAV.

**Cause.** While the tree changes, a listing [fetches its attributes again](mount-listing-reverts-attributes.md), and they expire after 10 ms. Each fetch had 1,000 entries, of which a slow machine used only the 200 of one reply.

**Fix.** After an expiry, the next page has the size that the reader last consumed, plus a quarter. For 10,000 entries, fewer than 20,000 are fetched again, instead of 47,060.

**Effect.** With a device, its mount and an editing client on one core of a busy host, the first listing of 7,000 entries took 2.6, 3.0 and 3.8 s before, and 2.8, 2.1 and 2.1 s after. Later listings did not differ.
So this is only one cause of the missed deadline.

**Cost.** One more request when a slow reader becomes fast.

**Test.** `DirectoryHandleTest`.
