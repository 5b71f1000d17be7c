"""A deleted file's version can be neither listed nor restored by its path once a file has that name in another case.

Promise (docs/uploads.md#versions, UPL4, TRE2): `versions list PATH` shows the versions at PATH, and `versions restore`
puts one back, while the file that has the name becomes a version. Paths ignore case.

Trigger: IMG_1.jpg is deleted, and IMG_1.JPG is uploaded. The path that `versions list` of the directory prints is then
refused, as is the page's Restore button, which sends it. `--control` uploads IMG_1.jpg again.

Cause (confirmed): UploadAccess.findTarget replaces the path by the spelling of the listed file, and Versions looks that
up on the disk with its exact case.
"""
# Expected failure: expected one version at /Devices/nas/store/IMG_1.jpg and its restore

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, list_versions, require_webdav, send_webdav, start_nas


def find_violation(fixture):
    nas, _ = start_nas(fixture)
    require_webdav(nas, "PUT", "IMG_1.jpg", b"first")
    require_webdav(nas, "DELETE", "IMG_1.jpg")
    require_webdav(nas, "PUT", "IMG_1.jpg" if IS_CONTROL else "IMG_1.JPG", b"second")
    (entry,) = list_versions(nas)
    version_count = len(list_versions(nas, "IMG_1.jpg"))
    result = nas.run_cli("versions", "restore", entry["path"], entry["version"], check=False)
    content, names = send_webdav(nas, "GET", "IMG_1.jpg")[1], nas.list_names(VOLUME)
    if (version_count, result.returncode, content, len(names)) != (1, 0, b"first", 1):
        return (
            f"expected one version at {entry['path']} and its restore; got {version_count} versions, "
            f"status {result.returncode} ({result.stderr.strip()}) and the files {names}"
        )


run_case(find_violation)
