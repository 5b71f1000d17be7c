# A restored device refused its mount for over 60 s

**Found by** `experiments/full-size` on `f1aa1d03`: the drivers of three of its four restored devices ended, because their mounts did not start.

**Cause,** from the logs. Since 0.5.0, a restored device that has lost changes refuses its tree until it has them back or has synced with every member. `d12` still waited for `d9-old`, the former identity of a wiped device. `d11` waited for `d5` and `d12`, which had stopped with their drivers. The runs of 0.4.0 had no such wait.

**Fix.** Open. **Test.** Only that check.
