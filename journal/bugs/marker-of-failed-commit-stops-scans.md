# A full disk under 0.3.0 stopped scans after the upgrade

- **Found by** the independent test of restores and routes.
- **Symptom.** The volume waited for every member, although nothing was lost.
- **Cause.** 0.3.0 advanced the marker before a commit that then failed, and a marker without `change` was taken for lost records.
- **Fix.** Such a marker of this device proves nothing, and counts only while a restore is open. That of another host counts until every member has had nothing more.
- **Test.** `cases/recovery/upgrade_after_full_disk_stops_scans.py`.
