# A restored device refused the exclusions that its warning asked for

**Found by** the independent test of the operator's tools. After a restore without a peer, `status` and the manual say to repeat any later `volume edit` and `volume exclude`, and then to run `sync accept-stale`. Both commands were refused with the advice to run `sync accept-stale`, after which a read-only volume shared its excluded directory and its keys again.

**Cause.** `SessionGate` refuses both like any other request. `--allow-stale` gets them through, but no message names it, and `volume edit` then exits with 3 although it has taken effect.

**Fix.** Open. **Test.** `cases/recovery/restored_device_refuses_repeated_exclusion.py`.
