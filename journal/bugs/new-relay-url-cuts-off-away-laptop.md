# A new relay URL cut off a laptop that was away

- **Found by** the independent test of networks.
- **Symptom.** After the documented response to a theft, the laptop met only the stolen device, under the old token, and served it.
- **Cause.** `relay add` replaced the URL of a relay with the same key.
- **Fix.** Each token has a record, and stays in use until `relay remove` names it. A relay counts once in the selection, and a call uses the registration that has the callee.
- **Cost.** One more control connection for each earlier token.
- **Test.** `away_laptop_serves_stolen_device_after_new_relay_url.py` and `RelayedHouseholdTest.earlierTokenOfARelayStaysInUseUntilItIsRemoved`.
