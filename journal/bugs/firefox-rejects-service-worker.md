# Firefox rejects the service worker

**Found by** a check of [the phone authority](authority-permits-top-level-domain.md) in Firefox 153.

**Symptom.** The registration fails with "threw an exception during script evaluation". After pairing, the page asks for a certificate that is installed. It opens while the device is reachable, but cannot start offline.

**Cause.** `ServiceWorkerEndpoints` sent the worker with the policy `default-src 'none'; connect-src 'self'`. Firefox applies it to the worker's static imports, and Chromium does not. The login page takes every failed registration for an untrusted certificate.

**Fix.** The policy also has `script-src 'self'`, like the page's. It costs nothing. An offline start in Firefox is untested.

**Test.** `cases/phone/firefox_rejects_service_worker.py`.
