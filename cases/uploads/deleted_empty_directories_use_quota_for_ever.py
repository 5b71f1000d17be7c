"""Each deleted empty directory uses quota for ever, as a version that no command lists or deletes.

Promise (docs/uploads.md#phones, #versions, UPL3, UPL4): the quota counts the directory's files, versions and unfinished
uploads, and the host can delete versions.

Trigger: a sync app deletes the directories that it has emptied. Each leaves 4 KiB for itself and for each of its
parents. `--control` deletes files instead.

Cause (confirmed): Versions.measureUsage counts directories, while listFiles, and so requireFiles, sees only files.
"""
# Expected failure: expected 201 for 50 kB into an empty directory without versions

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, WebDavPhone, describe_response, list_versions, send_webdav, start_nas


def find_violation(fixture):
    nas, _ = start_nas(fixture)
    phone = WebDavPhone(nas, upload=f"{VOLUME}/Ana", quota="100KB")
    for index in range(24):
        if send_webdav(phone, "PUT" if IS_CONTROL else "MKCOL", f"Ana/{index}")[0] == 201:
            send_webdav(phone, "DELETE", f"Ana/{index}")
    for entry in list_versions(nas):
        nas.call_api("DELETE", "versions", path=entry["path"], version=entry["version"])
    status, body = send_webdav(phone, "PUT", "Ana/photo.jpg", b"x" * 50_000)
    if status != 201:
        return f"expected 201 for 50 kB into an empty directory without versions; got {describe_response(status, body)}"


run_case(find_violation)
