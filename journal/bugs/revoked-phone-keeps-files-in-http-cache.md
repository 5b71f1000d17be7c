# A revoked phone kept files in its HTTP cache

Found by the independent test of phones and access.

**Symptom.** After the page had deleted its data, the browser still read a pinned file offline.

**Cause.** Downloads were also stored in the HTTP cache, which nothing cleared.

**Fix.** Pins download with `no-store`, and a revoked page requests `Clear-Site-Data` for what it has viewed. That header is not on the 401 itself, because a slow clearing could make the status request time out, and the page would then never learn of the revocation.

**Cost.** One public route, `DELETE /v1/offline/http-cache`.

**Test.** `PhonePinsIT.onlyTheRevocationOfItsCurrentPairingDeletesItsData`.
