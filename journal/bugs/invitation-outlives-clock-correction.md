# An invitation outlived a correction of the clock

- **Found by** the independent test of networks, clocks and power.
- **Symptom.** An invitation for one hour, created while the clock was five years ahead, enrolled a device 30 days after the correction.
- **Cause.** Only the expiry was stored.
- **Fix.** It is valid only from a minute before its creation, and also expires by the monotonic clock. A job stores each expiry, so a clock that returns to the wrong time does not reopen it.
  An invitation of 0.2.0 is valid for at most seven days before its expiry.
- **Cost.** Eight bytes for each invitation. After a large correction, a person runs `invite` again.
- **Tests.** `InvitationClockTest`.
