# A stolen device keeps the key of the phones' authority (open)

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** A retired device can issue certificates for private names and addresses, which phones accept until the authority is removed from them.
- **Cause.** The authority's key is a replicated record, so that a phone installs one certificate.
- **Considered, not built.** Replacing the authority at each retirement disconnects every phone and protects none: no page can remove a trusted certificate.
  One authority per device, constrained to its names, changes how phones are set up, and installed authorities would stay valid. That is a new feature.
- **Failed attempt.** The test replaces the authority after the retirement. The stolen device's certificate still verifies against the one that phones have installed.
- **Test.** `StolenDeviceTest.retiredDeviceCannotCertifyTheNameOfAnother`, expected to fail.
