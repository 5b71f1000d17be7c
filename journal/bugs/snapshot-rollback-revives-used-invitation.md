# The rollback of a snapshot revived a used invitation

- **Found by** a comparison of [detected and undetected restores](restored-device-without-peer-admits-revoked-phone.md).
- **Symptom.** After the rollback and a sync, a used invitation enrolled a second device. A phone whose revocation had synced was refused, as it should be.
- **Cause.** Only the detection at the start voided stored invitations.
- **Fix.** A peer's or a bundle's proof of lost changes also voids the invitations of earlier runs.
- **Cost.** Unused ones are void too.
- **Test.** `RestoredAccessTest.rollbackThatAPeerRevealsRevivesNeitherAPhoneNorAnInvitation`.
