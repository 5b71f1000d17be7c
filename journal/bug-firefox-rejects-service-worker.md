# Firefox rejects the service worker (open)

**Found by** a check of [the phone authority](bug-authority-permits-top-level-domain.md) in Firefox 153.

**Symptom.** The registration fails with "threw an exception during script evaluation". After pairing, the page asks for a certificate that is installed. It opens while the device is reachable, but cannot start offline.

**Cause.** `ServiceWorkerEndpoints` sends the worker with the policy `default-src 'none'; connect-src 'self'`. Firefox applies it to the worker's static imports, and Chromium does not. The login page takes every failed registration for an untrusted certificate.

**Not fixed.** A static HTTP server with the same files and policy gives the same error. With `; script-src 'self'` appended to the policy, Firefox registers the worker there. That change was not made in the device, and an offline start in Firefox is untested. Removing the import instead would duplicate the code that reads stored files.

**Test.** `cases/phone/firefox_rejects_service_worker.py`, as an expected failure.
