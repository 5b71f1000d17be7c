# A silent connection blocked a phone's syncs and pins

**Found by** the independent test of phones and the page.

**Symptom.** The link was lost without a reset during a download. 90 s after it returned, the page showed the old tree and no banner.

**Cause.** Those requests had no timeout, and held their task's lock.

**Fix.** `startDownload` aborts a request that gets no bytes for 10 s after a failed status request or a return to the page. A fixed timeout would end slow exports and large files.

**Cost.** A request that is only slow at such a moment is repeated.

**Test.** `cases/phone/stalled_connection_blocks_phone.py`.
