# A marker is no proof of a disk

**Problem.** Four reproduced bugs had one cause: `rsync`, `cp -a` and file managers copy `.hometree`, and a current marker was taken for the complete disk.

**Decision.** `Marker.isCopied` says whether the marker was *evidently* written to another root, and the guard, the locator and the registrar all ask it. Without such evidence nothing changes, because one disk has different identities under different drivers.

| The root has | Evidence of a copy |
|---|---|
| A birth time and a stable inode | Another identity, unless the inode or birth time of `.hometree` shows the same disk under another driver |
| A FAT or exFAT serial number | Another serial, or a marker that a driver with stable inodes wrote |
| Neither | Another inode number of `.hometree`, if the writer's was stable |

| Option for FAT | Result |
|---|---|
| Require every recorded entry at a new mount point | Rejected. A camera card or a drive that another computer has changed would no longer be found, and a complete backup with private files beside it passes |
| The inode number of `.hometree` | Rejected. exfat-fuse invents small numbers, which can equal that of a new ext4 disk |
| The birth time of `.hometree` | Rejected. FUSE reports none, and the kernel's drivers store local time |
| The capacity | Rejected. Drivers count it differently, and two sticks of one model have the same |
| The serial number | Chosen. udev publishes it to every user, Windows has it in each status, and a container that may read the block device finds it in the boot sector |

**An incomplete copy** reuses `UnconfirmedDisks`, which already kept absent entries of disks without a marker. That state was local, so the next host of a half-filled drive would have deleted the rest; the marker now repeats it.

**What remains.** On macOS, and on Linux with neither udev nor access to the block device, two FAT disks with one marker cannot be told apart. Nor can they until a host of this version has written the marker, which the first change does. A block-level clone equals its source everywhere.

**Cost.** Each marker on FAT reads the mount table and one small file. This was not measured.
