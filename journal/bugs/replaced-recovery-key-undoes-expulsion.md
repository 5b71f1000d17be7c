# Replacing the recovery key undid an expulsion

- **Found by** the independent test of networks.
- **Symptom.** A device that had not received the order replaced the key. Every device then dropped the order, and the thief's accomplice read files.
- **Cause.** Only the orders of the newest key counted, and the replacing device repeated only those that it had.
- **Fix.** A device that held the order keeps it, and endorses it for the others. [The design](../orders-of-a-replaced-key.md).
- **Test.** `replaced_recovery_key_undoes_expulsion.py`, `RecoveryKeyTest.keyThatIsReplacedBeforeAnOrderArrivesLeavesItInForceEverywhere` and `MembershipLogTest.orderOfAReplacedKeyCountsOnlyWhileItsEndorserIsActive`.
