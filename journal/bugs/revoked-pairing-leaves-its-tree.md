# A limited pairing read the tree and files of a revoked one

Found by the independent test of phones.

**Symptom.** One browser had a limited and an unlimited pairing. After the revocation of the latter, the limited page still opened its private files offline.

**Cause.** The stored data belonged to no pairing, and was deleted only if all were revoked.

**Fix.** The database names its owner. Another pairing's page reads no tree, a limited one deletes the data before it takes over, and the owner's revocation deletes it.

**Test.** `revoked_pairing_leaves_tree_to_limited_pairing.py`.
