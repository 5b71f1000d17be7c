# The mtimes in a ZIP download depended on the time zone

**Found by** the independent test of the clients.

**Symptom.** Files from a device in UTC were one or two hours too old when `unzip` extracted them in Berlin. Odd seconds were lost in any zone.

**Cause.** Members had only the DOS time, which is local.

**Fix.** They also have the extended and the NTFS timestamp, which are UTC.

**Cost.** 90 bytes per member.

**Test.** `cases/content/archive_mtime_depends_on_time_zone.py`.
