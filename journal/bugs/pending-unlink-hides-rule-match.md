# A pending removal from a folder hides a file that its rule matches

**Found by** the independent test of clients and connectors.

**Symptom.** Offline, a file that is both linked and matched leaves the folder when its link is removed. On a device it stays, and the sync after the delivery lists it again.

**Cause.** A stored listing does not say whether the rule matches a linked entry, and the page evaluates no rules.

**Open.** No fix was tried. The stored listings would need that flag.

**Test.** `cases/phone/pending_unlink_hides_rule_match.py`, an expected failure.
