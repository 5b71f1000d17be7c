# An interrupted join through a relay could not be repeated

- **Found by** the independent test of access from away.
- **Symptom.** The repetition was refused because "a running device" had the name.
- **Cause.** The joining process registers with the relay under its enrolled key, so it was that running device. Reachability was tested before the IDs were compared.
- **Fix.** The IDs are compared first.
- **Test.** `cases/away/repeated_join_through_relay_is_refused.py`.
