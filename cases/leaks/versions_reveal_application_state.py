"""Only the host lists the ignored files that a deleted directory takes along (docs/uploads.md).

Trigger: a managed volume has --no-include-credentials. A browser's profile and a home's Library are written on the
host into one of its directories, which a WebDAV client on another member deletes.
Cause (confirmed by reading): DisplacedFileFilter looks for their signatures only at the former path.
--control omits the deletion.
"""

from client_support import require
from household import wait_for_convergence
from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, list_versions, require_webdav, send_webdav, start_nas_and_laptop

UNLISTED_PATHS = ("profile/prefs.js", "profile/Cookies", "profile/bank.example", "home/.profile", "home/Library/diary")


def find_violation(fixture):
    nas, laptop, root = start_nas_and_laptop(fixture)
    nas.run_cli("volume", "edit", VOLUME.rpartition("/")[2], "--no-include-credentials")
    require_webdav(laptop, "MKCOL", "old")
    require_webdav(laptop, "PUT", "old/letter.txt", b"a letter")
    for path in UNLISTED_PATHS:
        (root / "old" / path).parent.mkdir(parents=True, exist_ok=True)
        (root / "old" / path).write_text("private")
    nas.rescan_volumes()
    wait_for_convergence(nas, laptop)
    listed_names = [laptop.list_names(f"{VOLUME}/old/{name}") for name in ("profile", "home")]
    require(not any(listed_names), f"the tree lists {listed_names}")
    send_webdav(laptop, "DELETE", "old/letter.txt" if IS_CONTROL else "old")
    paths = [entry["path"] for entry in list_versions(laptop)]
    if paths != [f"{VOLUME}/old/letter.txt"]:
        return f"expected the laptop to list only the version of letter.txt; got {paths}"


run_case(find_violation)
