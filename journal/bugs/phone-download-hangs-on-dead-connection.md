# A phone's download waited for minutes, or for ever, on a dead connection

Found by the independent test of phones.

**Symptom.** A pin stayed at "Getting ready". After seven resets, a sync stayed at "Updating" for minutes.

**Cause.** A pin's download had no idle timeout. That of a sync doubled after any failure, and then outranked a failed status request.

**Fix.** Both have an `IdleTimeout`, which doubles only when it expires. A failed status request or a return to the page always limits the wait to 10 s.

**Test.** `pin_hangs_on_one_dead_connection.py` and `sync_stalls_for_minutes_after_interruptions.py`.
