"""A deleted directory cannot be restored if one file below it was excluded or ignored.

Promise (docs/uploads.md#versions, UPL4): what WebDAV deletes is restorable, and `versions restore PATH VERSION` puts
back that version's files at or below PATH.

Trigger: a subdirectory is excluded with `volume exclude`, and a WebDAV client with the owner's token deletes its
parent. The restore then puts back nothing, and the excluded files cannot be restored by any path. An ignore line such
as `*.tmp` in the volume's root has the same effect. `--control` excludes nothing.

Cause (confirmed): EntryEditor.requireSource lets the owner move unlisted entries into the versions, and
EntryEditor.restoreVersion calls requireListed for each file and fails as a whole.
"""
# Expected failure: expected ['papers/Private/diary.txt', 'papers/letter.txt', 'papers/photo.jpg'] on the disk after

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, list_disk_files, list_versions, require_webdav, send_webdav, start_nas

FILE_NAMES = ["papers/Private/diary.txt", "papers/letter.txt", "papers/photo.jpg"]


def find_violation(fixture):
    nas, root = start_nas(fixture)
    for name in ("papers", "papers/Private"):
        require_webdav(nas, "MKCOL", name)
    for name in FILE_NAMES:
        require_webdav(nas, "PUT", name, name.encode())
    if not IS_CONTROL:
        nas.run_cli("volume", "exclude", f"{VOLUME}/papers/Private")
    send_webdav(nas, "DELETE", "papers")
    results = [
        nas.run_cli("versions", "restore", f"{VOLUME}/papers", version, check=False)
        for version in {entry["version"] for entry in list_versions(nas, "papers")}
    ]
    if (stored_names := list_disk_files(root)) != FILE_NAMES:
        errors = " ".join(result.stderr.strip() for result in results)
        return f"expected {FILE_NAMES} on the disk after versions restore; got {stored_names}: {errors}"


run_case(find_violation)
