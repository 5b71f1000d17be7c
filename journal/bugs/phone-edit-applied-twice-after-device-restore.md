# A restored device applied a phone's edit twice

Found by the independent test of phones and access.

**Symptom.** The response to a new tag was lost, another device removed the tag, and the paired device was restored. The phone's retry brought the tag back.

**Cause.** The receipt was local state, so the device regained the edit from a peer without it.

**Fix.** The receipt is the replicated property `delivery:QUEUE` of the edited entry, written in the edit's transaction. The household was rejected as its subject, because every change of a household property reads all of them again. A restored device [refuses deliveries until it has met a peer](restored-device-without-peer-admits-revoked-phone.md).

**Cost.** One more change per edit, and one permanent record for each file that is edited in one run of the page. Version 0.2.0 stores and ignores the property.

**Test.** `OfflineApiTest.deviceThatReceivedAnEditFromAPeerRecognizesItsDelivery`.
