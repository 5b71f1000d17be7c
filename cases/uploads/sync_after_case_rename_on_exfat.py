"""After a rename of case, `rclone sync` to an exFAT volume keeps each file, under its new spelling (UPL1, UPL4).

Trigger: as in rclone_sync_after_case_rename_removes_files.py, on a file system that finds an entry under every
spelling. `--control` renames to other names.

Cause: both spellings led to one entry, so the DELETE of the former one removed the upload.
"""

from network_support import IS_CONTROL, run_case
from phone_support import write_files
from uploads_support import list_disk_files, mount_exfat_image, run_rclone, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture, mount_exfat_image(fixture))
    fixture.callback(nas.kill_process)
    source = fixture.root / "photos"
    write_files(source, {"IMG_1.JPG": "a photo", "trip/beach.jpg": "a beach", "trip/hill.jpg": "a hill"})
    if run_rclone(nas, "sync", source, "store:photos").returncode:
        raise RuntimeError("the first sync failed")
    (source / "IMG_1.JPG").rename(source / ("IMG_2.jpg" if IS_CONTROL else "IMG_1.jpg"))
    (source / "trip").rename(source / ("Holiday" if IS_CONTROL else "Trip"))
    result = run_rclone(nas, "sync", source, "store:photos")
    expected_names, names = list_disk_files(source), list_disk_files(root / "photos")
    listed_names = sorted(run_rclone(nas, "lsf", "-R", "--files-only", "store:photos").stdout.split())
    if result.returncode or names != expected_names or listed_names != expected_names:
        return f"expected {expected_names}; the disk has {names} and the tree {listed_names}: {result.stderr[-900:]!r}"


run_case(find_violation)
