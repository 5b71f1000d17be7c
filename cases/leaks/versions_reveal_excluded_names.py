"""Any member lists the names, sizes and mtimes of files that were never shared, through the versions.

Promise (docs/volumes.md#stop-sharing-a-directory, VOL9): an excluded directory stays excluded through renames, and
only the host knows what it holds.

Trigger: a file is written on the host into an excluded directory of a managed volume, and another beside the ignore
file that names it. A WebDAV client on another member deletes the parent directory.
 `--control` omits the deletion.

Cause (confirmed): EntryEditor.deleteEntry moves the unlisted entries too, and Versions.listVersions walks the disk
without the volume's exclusions and ignore rules.
"""

from household import wait_for_convergence
from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, list_versions, require_webdav, send_webdav, start_nas_and_laptop

PRIVATE_NAME = "test results.pdf"


def find_violation(fixture):
    nas, laptop, root = start_nas_and_laptop(fixture)
    for name in ("papers", "papers/Private"):
        require_webdav(laptop, "MKCOL", name)
    require_webdav(laptop, "PUT", "papers/letter.txt", b"a letter")
    require_webdav(laptop, "DELETE", "papers/letter.txt")
    nas.run_cli("volume", "exclude", f"{VOLUME}/papers/Private")
    (root / "papers/Private" / PRIVATE_NAME).write_text("private")
    (root / "papers/.hometreeignore").write_text("*.secret\n.hometreeignore\n")
    (root / "papers/salary.secret").write_text("private")
    nas.rescan_volumes()
    wait_for_convergence(nas, laptop)
    if not IS_CONTROL:
        send_webdav(laptop, "DELETE", "papers")
    paths = [entry["path"] for entry in list_versions(laptop)]
    if paths != [f"{VOLUME}/papers/letter.txt"]:
        return f"expected the laptop to list only the version of letter.txt; got {paths}"
    if not IS_CONTROL and len(versions := list_versions(nas)) != 4:
        return f"expected the host to list the versions of 4 files; got {versions}"


run_case(find_violation)
