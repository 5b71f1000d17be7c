# When a backup's versions expire

Six scripts of the independent test removed a last good version early. They had three causes: the guard, the clock, and copies that belong to one file ID.

## The guard

It was a counter that the planner incremented, over a fixed day, divided by the rows of all listings.

| Option (only the last was built) | Verdict |
|---|---|
| 25 hourly counters in each segment, over the smallest size of the day | A backup of a directory that is filled later has the divisor 0, so three edits suspend it. A loss cannot be taken back when equal bytes arrive |
| A list of the last day's losses | Up to 10,000 entries in every segment. It forgets the first half of an overwrite whose second half arrives days later |
| Counts that are derived from the histories, per hour | Chosen. Each history adds intervals to a difference array, and subtracts them when it is replaced. Nothing new is stored but the suspension and the running time of the last acceptance |

A window counts only the files that existed in its first hour, in both numerator and divisor. A loss counts at the owner's time and at the host's.
Hours make the day 24 to 25 hours long. The first version counted a file and its replacement under another name twice if both were of one hour; such a file now counts only as lost.
Files that were added in the same hour as the overwritten ones, and after the backup began, shared their divisor.

| Option for those files (only the last was built) | Verdict |
|---|---|
| A window for each second in which a file was created | A camera that writes a file a second needs 2.6 million entries in 30 days, and every run of the job reads them all |
| Windows that start only at a loss | Ransom notes that are written just before the overwrite dilute it |
| An exact pass over the histories whenever an hour is in doubt | One pass for each edit on the day of a large import |
| Seconds in only those hours whose losses would be unusual without that hour's new files | Chosen. Each such hour costs one pass over the index per opening, and at most 3,600 entries |

The price is a needless suspension if, say, 3 of the first 5 files of a backup that began empty are edited on that day, although more arrived a second later. It only keeps versions until `backup accept`.

A purely derived suspension could end by itself, when a volume with old files joins the source. So it is stored, with its divisor, and only equal bytes or a person end it.

## The clock

The reference date was taken for a second clock, but it can be the host's. Both ends of the retention need a second reading.

| Option for the start (only the last was built) | Verdict |
|---|---|
| The owner's timestamp | The owner can be the host |
| The latest date that another device has published | It is stale after both were off, which is when a clock without a battery is slow |
| The measured clock of a connected device, or else the next date that one publishes | Chosen. A fast clock then only delays expiry, and the running time bounds that delay |

An ending of format 1 has no second reading. Its days count from the first date after it that the upgraded host sees, so it can stay for one more retention. Its running time is unchanged.

## Succession

| Option | Verdict |
|---|---|
| Only look the copy up when it is read | Publishing, scrubbing and `current/` would each need the reverse link |
| Move the copy to the new file | A restore of an earlier time would lack it |
| Duplicate it, when the owner cannot supply the file | Chosen. It takes the space that the download would have taken. Until then, as on a full disk, a restore looks it up |

The index has up to four keys for each version, and none for a current copy. Keeping a version takes less evidence than restoring it under a new ID: a wrong guess there only costs space.

## A full disk

A reserve file that is deleted for the plan was rejected: the program that filled the disk takes that space too. Expiring without a plan would miss an unrecorded mass overwrite.
So expiry reads the plan's preview, and skips the files that it changes.
`full_disk_hides_mass_overwrite.py` and `full_disk_keeps_copy_of_moved_file.py` check what it must keep.

## Cost

Seconds until a backup of 10,000 small files is current, in three alternating runs on 32 cores with a load of 50 to 80:

| | Before | After |
|---|---|---|
| First backup | 10.7, 12.5, 13.5 | 10.7, 8.7, 11.7 |
| All files overwritten | 5.5, 4.9, 5.0 | 4.7, 5.1, 4.9 |

Opening a backup reads its index three times instead of once for expiry, which was not measured at full size.
In one run on catalogs that 0.4.0 wrote, an ordinary version was there after 30 days and gone after 33, and a suspension lasted until `backup accept`.
