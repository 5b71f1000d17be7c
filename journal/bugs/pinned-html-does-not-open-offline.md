# A pinned HTML file did not open offline

**Found by** the independent test of clients and connectors.

**Symptom.** Under "Ready for your trip", its preview showed the browser's connection error, in Chromium and Firefox.

**Cause.** A frame with an empty `sandbox` attribute bypasses the service worker.

**Fix.** The attribute has `allow-same-origin`. It still forbids scripts.

**Cost.** Only the response's own `sandbox` policy, which is stored with the file, now makes the origin opaque.

**Test.** `cases/phone/pinned_html_does_not_open_offline.py`, which also checks the origin and that no script runs.
