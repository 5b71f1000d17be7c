# A change of volumes made small devices read their whole index for every rule

- **Found by.** The full-size check. Priority 2.
- **Symptom.** While a reinstalled laptop added its volumes, the phones read from their disks at their limit, and their listings took up to 9 s.
- **Cause.** Each change of a volume or retirement scans every known rule again, and [each such scan verified every page](damaged-index-omits-matches.md). The index exceeds a phone's page cache.
- **Fix.** Only a rule's first scan verifies the index. The scrubber covers all of its updates, as it did the incremental ones.
- **Cost.** Damage can affect such an update until the next scrub.
- **Test.** `IndexDamageTest.aNewVolumeMakesAKnownRuleReadNoUnrelatedColumn`.
