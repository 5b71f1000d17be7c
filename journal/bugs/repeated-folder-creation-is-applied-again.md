# A repeated offline creation of a folder was applied again

**Found by** the independent test of the core.

**Symptom.** `create_folder` of an existing folder got 200. Repeated after a rename, it created a second folder.

**Cause.** A delivery that changed nothing wrote no receipt.

**Fix.** `ReplicaEditor.deliverEdit` writes a receipt for every accepted delivery.

**Cost.** One revision for such a delivery.

**Test.** `RepeatedDeliveryTest.creationOfAnExistingFolderIsNotRepeatedAfterARename`.
