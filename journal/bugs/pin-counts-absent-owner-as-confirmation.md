# A pin counted an absent owner as the confirmation of a rename

**Found by** the review of [the fix for edited and renamed files](pin-keeps-bytes-of-edited-and-renamed-file.md).

**Symptom.** A pin learned of a rename while the owner was unreachable. It kept the bytes from before a hidden edit after the owner had returned.

**Cause.** A cached file counted as having a reachable owner, and a confirmation that reached no owner as a success.

**Fix.** Only the owner's answer counts. While one is outstanding, the return of a device or drive starts a pass.

**Cost.** The device polls its sources meanwhile, as it does for missing files.

**Test.** `PinResumptionTest.renameThatArrivesWithoutTheOwnerIsConfirmedOnItsReturn`.
