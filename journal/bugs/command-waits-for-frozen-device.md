# A change of a volume or a backup waited for ever for a frozen device

- **Found by** the independent test of the limits. Version 0.4.0 gave up after 60 s.
- **Cause.** These requests wait for bulk work, and had therefore lost their read timeout. `put`, `verify`, `bundle` and `versions` never had one.
- **Fix.** While any such request waits for its response to begin, `LivenessMonitor` asks for the status every 2 s. If that is unanswered for 60 s, it ends the request. A device that freezes in the middle of a response's body is not detected.
- **Test.** `cases/volumes/change_waits_for_frozen_device.py`.
