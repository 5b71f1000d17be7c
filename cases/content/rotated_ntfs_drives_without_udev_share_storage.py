"""Equal directories on two NTFS drives that are never attached at once are two copies, also in a container.

Cause: without udev's database, nothing gave the UUID of a drive under ntfs-3g. --control has the database.
Found by: the developer of the disk serials, by reading the code.
"""

from disk_support import IS_CONTROL, enter_mount_namespace, run_case
from ntfs_support import find_miscounted_drives

enter_mount_namespace()
run_case(lambda: find_miscounted_drives(has_udev=IS_CONTROL))
