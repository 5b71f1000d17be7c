# Where the time goes: phones in a real home

The question for a run at full size: how long do cold pages wait for a NAS that is busy, has just started or has a slow disk, and on which side is the time spent?
