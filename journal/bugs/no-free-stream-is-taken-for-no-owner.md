# No free stream was taken for no owner

- **Found by** the independent test of limits.
- **Symptom.** Of 400 concurrent reads from a small device, some failed with `owner_unreachable`. So did `get` of a third device's files through a NAS.
- **Cause.** The owner closed a stream that was in use to admit a new one, whose reader did the same in turn. A forwarder refused a tunnel while all of its 128 were idle. Three closed streams counted as an unreachable owner.
- **Fix.** The owner answers `BUSY`, and the reader queues its requests and dials at most 32 streams at once. A forwarder closes an idle tunnel, or lets the new one wait. See [overload](../overload.md).
- **Test.** `many_readers_make_owner_unreachable.py` and `idle_tunnels_make_get_fail.py` in `cases/limits`, `StreamQueueTest`, `TunnelLimiterTest`.
