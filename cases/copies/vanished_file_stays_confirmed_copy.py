"""A file is said to have a copy only if separate storage holds its content (A4).

Trigger: the second copy of a file is on a mount of rclone, and is deleted on the server. A rescan reports that it has
vanished and keeps it listed, as it does on every pool that cannot be examined.
Cause (confirmed by reading): MissingEntries.confirmDeletion keeps the record and does not withdraw its fingerprint.
--control keeps the copy.
"""
# Expected failure: expected the file on 1 device after the rescan

from client_support import require
from disk_support import IS_CONTROL, enter_mount_namespace, run_case, start_household, write_file
from disks_support import mount_share, run_shell, wait_for_comparisons

TREE_PATH = "/Devices/laptop/documents/thesis.odt"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "documents/thesis.odt", mtime=1_600_000_000)
        write_file(root / "server/other.txt")
        run_shell("cp documents/thesis.odt server", root)
        laptop.add_volume(root / "documents")
        with mount_share(root / "server", root / "cloud") as cloud:
            nas.add_volume(cloud)
            wait_for_comparisons(nas, laptop)
            require(laptop.call_api("GET", "whereis", path=TREE_PATH)["device_count"] == 2, "no second copy")
            if not IS_CONTROL:
                (root / "server/thesis.odt").unlink()
            wait_for_comparisons(nas, laptop)
            report = laptop.call_api("GET", "whereis", path=TREE_PATH)
            nas.stop_process()
        if report["device_count"] != (expected_count := 2 if IS_CONTROL else 1):
            return (
                f"expected the file on {expected_count} device after the rescan; got {report['match']} copies on"
                f" {report['device_count']}"
            )


enter_mount_namespace()
run_case(find_violation)
