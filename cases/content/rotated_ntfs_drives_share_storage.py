"""Equal directories on two NTFS drives that are never attached at once are two copies.

Cause: ntfs-3g reports no birth times, and two new drives that get the same `cp -a` have equal inode numbers.
Found by: the developer of the volume guard, by reading the code.
"""

from disk_support import enter_mount_namespace, run_case
from ntfs_support import find_miscounted_drives

enter_mount_namespace()
run_case(lambda: find_miscounted_drives(has_udev=True))
