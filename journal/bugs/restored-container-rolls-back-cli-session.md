# Restoring a container's state also restored the session token

**Found by** the independent test of the operator's tools.

**Symptom.** After a restore of `state`, `ls` succeeded without a folder that it had listed.

**Cause.** `HOME=/state` put the token's file in the directory that is backed up.

**Fix.** `XDG_STATE_HOME` is a second volume, `/sessions`. The container's own layer was rejected, because `docker compose down` discards it.

**Cost.** An existing `compose.yaml` needs that volume to keep the token across `down`. The image was not built with this change; only its environment was run.

**Test.** `SessionFileTest.containerStoresTheTokenOutsideItsStateVolume`.
