# A slow sender uploads its backlog once

[Striped transfer](striped-transfer.md) has since changed who gets the lease and when relays use one.

When a laptop reconnects, 13 peers ask for the same range at once. At 20 Mbit/s, 13 copies of 3 MB
take 16 s where one takes 1.2 s.

Options considered, of which only the last was built:

- Receivers elect one of themselves. They do not know who can reach the laptop.
- The sender announces its vector to one peer only. The vector also drives trimming and rollback
  detection, so it has to be true.
- A fixed fan-out tree. A phone with three children gives each a third of its link.
- **A lease.** The sender serves a stream's bulk range to one peer and answers "busy" to the others,
  who find the range at that peer a moment later. Every relay does the same, which forms a chain: the
  best shape when links are equal. A receiver that measures 8 MB/s twice in a row says so in its next
  request, and the sender then serves everyone for 500 ms. The lease lapses after 300 ms without a
  request, so a frozen holder costs little.

`SyncEngineTest.slowSenderUploadsItsBacklogAboutOnce` holds the sender to 1.5 copies for 6 receivers on
simulated 20 Mbit/s uplinks. Figures on real links are in `docs/performance.md`.

Requests are answered on the connection's thread from the store. On the apply thread, a response would
wait behind a commit, and the receiver would mistake that for a slow link.
