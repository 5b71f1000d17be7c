"""After a rename that changes only case, `rclone sync` exits with 0 and has removed the files from the volume.

Promise (docs/uploads.md, docs/webdav.md, UPL1): an acknowledged file is in the next listing, and rclone works.

Trigger: a person renames the local directory "trip" to "Trip", or IMG_1.JPG to IMG_1.jpg, and syncs again with rclone's
defaults. Each file is then only a version, one for each file, until a further sync. `--control` renames to other names.

Cause (confirmed): rclone uploads the new spelling and deletes the old one. UploadAccess.findTarget resolves both to one
entry, so the PUT is acknowledged under a name that the listing never shows, and the DELETE removes that file. The
manual does not mention rclone's --ignore-case-sync.
"""
# Expected failure: expected ['IMG_1.jpg', 'Trip/beach.jpg'], in any case

from network_support import IS_CONTROL, run_case
from phone_support import write_files
from uploads_support import list_disk_files, run_rclone, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    source = fixture.root / "photos"
    write_files(source, {"IMG_1.JPG": "a photo", "trip/beach.jpg": "a beach"})
    if run_rclone(nas, "sync", source, "store:photos").returncode:
        raise RuntimeError("the first sync failed")
    (source / "IMG_1.JPG").rename(source / ("IMG_2.jpg" if IS_CONTROL else "IMG_1.jpg"))
    (source / "trip").rename(source / ("Holiday" if IS_CONTROL else "Trip"))
    result = run_rclone(nas, "sync", source, "store:photos")
    expected_names, names = list_disk_files(source), list_disk_files(root / "photos")
    if sorted(map(str.lower, names)) != sorted(map(str.lower, expected_names)):
        return f"expected {expected_names}, in any case; rclone exited with {result.returncode} and left {names}"


run_case(find_violation)
