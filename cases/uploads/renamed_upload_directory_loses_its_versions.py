"""After the upload directory is renamed, its versions no longer count towards the quota, and are not listed under it.

Promise (docs/uploads.md#phones, UPL3): the quota is the most that the directory may hold, with its versions.

Trigger: a person renames the phone's upload directory, or a parent of it. The right to upload follows the rename.
`--control` omits the rename.

Cause (confirmed): Versions keeps and measures versions by the path that they had, and nothing follows a rename.
"""
# Expected failure: expected 507 for 900 kB beside a version of 900 kB under a quota of 1 MB

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, WebDavPhone, require_webdav, send_webdav, start_nas

CONTENT = b"x" * 900_000


def find_violation(fixture):
    nas, root = start_nas(fixture)
    phone = WebDavPhone(nas, upload=f"{VOLUME}/Ana", quota="1MB")
    require_webdav(phone, "PUT", "Ana/first.mov", CONTENT)
    require_webdav(phone, "DELETE", "Ana/first.mov")
    directory_name = "Ana" if IS_CONTROL else "Anna"
    (root / "Ana").rename(root / directory_name)
    nas.rescan_volumes()
    require_webdav(phone, "PUT", f"{directory_name}/small.txt", b"fits")
    status, _ = send_webdav(phone, "PUT", f"{directory_name}/second.mov", CONTENT)
    if status != 507:
        return f"expected 507 for 900 kB beside a version of 900 kB under a quota of 1 MB; got {status}"


run_case(find_violation)
