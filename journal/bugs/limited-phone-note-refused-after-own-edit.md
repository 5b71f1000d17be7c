# A limited phone's edit was refused after its own earlier one

Found by the independent test of clients and connectors.

**Symptom.** Offline, a phone that was limited to the rule `-note:paid` saved the note "paid" and extended it. The second edit was refused.

**Cause.** Each delivery is authorized against the current folders, which the file had left with the first.

**Fix.** When a client's own edit moves an entry out of its folders, clients with the same limits may deliver edits of it, but not read it, for an hour. Accepting any entry that has a receipt was rejected: the phone could then link a file back into its folder for ever. The lease is stored after the edit, so only a crash between those two writes loses it; the second delivery is then refused, with its text kept.

**Cost.** The folders of a limited phone are evaluated after each of its deliveries, and not at its next request.

**Test.** `OfflineApiTest.limitedClientEditsAFileThatOnlyItsOwnEditMovedOutOfItsFolder` and `limitedClientContinuesItsEditsAfterARestart`.
