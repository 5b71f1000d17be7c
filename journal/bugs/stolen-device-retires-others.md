# A stolen device can retire the others

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** A member that has not heard of a device's retirement accepts that device's retirement of another, for good.
- **Cause.** All members have equal authority, and a retirement is final.
- **Considered, not built.** Voiding the membership changes that a retirement had not seen. "A retires B while B retires A" leaves the same records whichever was stolen.
  Voiding both lets a thief undo its own retirement at any later time, and timestamps are the thief's to choose. Only a secret that no device holds, such as a recovery key, tells them apart, and that is a new feature.
- **No fix without that.** In the test, the third device has received exactly what it receives when the owner retires a stolen NAS, and must then refuse the NAS at once. The test asserts that it holds nothing else.
- **Fixed** by [the recovery key](../recovery-key.md). The earlier test required that the third device refuse the thief's retirement at once, which nothing can do; `RecoveryKeyTest` runs the same history and requires that it is reversed.
