# Trying several sources delays a transfer on the receiver's slow link (open)

- **Found by** the independent review of the access and sync fixes.
- **Symptom.** At 256 kbit/s, a checkpoint took 42 s and 1.3 MB from one peer, but 73 s and 2.3 MB with four peers behind the same link. At 512 kbit/s, four peers took 36 and 42 s.
- **Cause.** `TransferSources` cannot tell a slow source from a slow link of its own, and tries four. Each replaced source still sends the chunk that was requested.
- **Rejected.** Fewer trials would keep a device on a slow source although a fast one is connected. A fix needs a response that can be cancelled, which changes the protocol.
- **Test.** `cases/sync/source_trials_delay_transfer_on_slow_link.py`, expected to fail.
