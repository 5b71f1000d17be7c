# `device reinstate` on the retired device reported a success that had no effect

- **Found by** the independent test of access from away.
- **Symptom.** The command printed that the device was active, and every member kept refusing it.
- **Cause.** An order names the statements that it reverses. A retired device is only refused, and never receives its own retirement, so its order named none.
- **Fix.** With a key, the command is refused on such a device, and says to run it on another. One exists, because it has sent the refusal.
- **Rejected.** Reversing the statement that each member could have signed, whose ID is predictable: that would also void a later retirement by a member that lacks the order.
- **Test.** `cases/away/reinstate_on_retired_device_has_no_effect.py`.
