# `--name cloud` made the authority valid for all of `.cloud`

**Found by** an independent test of 0.2.0, by reading the code.

**Symptom.** The authority's certificate permitted `DNS:cloud`, so its key could certify any site in that top-level domain.

**Cause.** A name constraint includes all subdomains.

**Fix.** A name without dots also excludes `.NAME`, unless another given name ends in that. OpenSSL and Chromium accept the host itself with such an authority; Safari and Firefox were not tried.

**Cost.** An existing authority changes only with `lan enable --new-authority`.

**Test.** `CertificateAuthorityTest.nameWithoutDotsPermitsNoTopLevelDomain`.
