# A lost answer deleted a phone's pinned file

**Found by** the review of the fixes for phones.

**Symptom.** The link went silent while the phone asked for the digest of a [moved file](move-to-other-volume-evicts-phone-pin.md). After 60 s it deleted the bytes, although their owner was off.

**Cause.** A timeout or a truncated response counted as a file without a digest.

**Fix.** Only a refusal counts so. After any other failure the bytes stay for the next try, and the downloads proceed.

**Cost.** Those bytes use storage until the next sync.

**Test.** `cases/phone/failed_comparison_breaks_phone_pin.py`.
