# Unsealed pages could take a small device past 512 MB

**Found by** the full-size check, once: a device was killed with 508 MB of anonymous memory, on a maintenance thread.

**Cause.** Inferred, and not reproduced: a full heap brings a device to about 447 MB, and up to 64 MB of index pages could wait to be sealed. See [the measurements](../bounded-memory.md#the-kill-at-508-mb).

**Fix.** With a heap of 256 MB or less, at most 16 MB wait.

**Cost.** Such a device writes pages earlier in a backlog.

**Test.** `SealedPagesTest.aSmallDeviceKeepsAtMost16MibUnsealed`.
