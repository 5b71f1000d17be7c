# Removing a replaced relay URL removed the current one

- **Found by** the independent test of the fixes for leaks.
- **Symptom.** A household replaced a relay's URL with 0.4.0, upgraded, and ran `relay remove OLD_URL` as the guide now says. The command succeeded and left it without a relay.
- **Cause.** Version 0.4.0 wrote no field for a token, and a URL with an unknown token stands for its relay.
- **Fix.** The history of the relay's field counts too. The command answers that the household has no such relay, and changes nothing.
- **Test.** `RelayedHouseholdTest.removalOfAUrlThatTheReleaseReplacedKeepsTheCurrentOne`.
