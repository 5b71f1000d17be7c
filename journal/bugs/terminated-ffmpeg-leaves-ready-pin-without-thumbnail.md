# A terminated ffmpeg leaves a ready pin without its thumbnail

**Found by** the independent test of the clients.

**Symptom.** The owner's ffmpeg got SIGTERM while a laptop pinned the thumbnails of four videos. `pin --wait` reported "Offline use: ready". Without the owner, all four thumbnails got 503.

**Cause.** `LimitedProgramRunner` recognises only the statuses 137 and 143 as a termination. ffmpeg handles the signal and exits with 255, which counts as an undecodable file. The pin stores that absence until its device restarts or `pin` is repeated.

**Fix.** ffmpeg's last message tells a signal from an error. Its status cannot: since version 6.1, an error can give 255 too.

**Test.** `cases/pins/terminated_ffmpeg_leaves_ready_pin_without_thumbnail.py`.
