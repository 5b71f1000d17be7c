"""A version that is made between two renames of the upload directory does not count towards the quota.

Promise (docs/uploads.md#phones, UPL3): the quota counts versions, also those from before a rename of the directory.

Trigger: the upload directory is renamed, the phone deletes a file but uploads none, and the directory is renamed again.
`--control` omits the second rename.

Cause (confirmed in the code): only Versions.getUsage adds a path to UploadDirectoryHistory, and a DELETE reserves
nothing, so the path under which its version is stored is never added.
"""
# Expected failure: expected 507 for 900 kB beside a version of 900 kB under a quota of 1 MB

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, WebDavPhone, require_webdav, send_webdav, start_nas

CONTENT = b"x" * 900_000


def find_violation(fixture):
    nas, root = start_nas(fixture)
    phone = WebDavPhone(nas, upload=f"{VOLUME}/Phone", quota="1MB")
    require_webdav(phone, "PUT", "Phone/first.mov", CONTENT)
    (root / "Phone").rename(root / "Camera")
    nas.rescan_volumes()
    require_webdav(phone, "DELETE", "Camera/first.mov")
    directory_name = "Camera" if IS_CONTROL else "Photos"
    (root / "Camera").rename(root / directory_name)
    nas.rescan_volumes()
    status, _ = send_webdav(phone, "PUT", f"{directory_name}/second.mov", CONTENT)
    if status != 507:
        return f"expected 507 for 900 kB beside a version of 900 kB under a quota of 1 MB; got {status}"


run_case(find_violation)
