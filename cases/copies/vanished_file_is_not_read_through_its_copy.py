"""While a file's owner cannot serve it, reads use a reachable confirmed copy (docs/reports.md).

Trigger: a file vanishes from a mount of rclone, as from a pool that has lost a disk, and stays listed. The reading
device has a confirmed copy. 0.4.0 serves that copy.
Cause: MissingEntries.withdrawCopies withdraws the fingerprint, by which CopyFallback also finds the file's copies.
--control keeps the file.
"""

from client_support import require
from disk_support import IS_CONTROL, enter_mount_namespace, run_case, start_household, write_file
from disks_support import mount_share, run_shell, wait_for_comparisons

TREE_PATH = "/Devices/laptop/cloud/thesis.odt"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "server/thesis.odt", 5000, mtime=1_600_000_000)
        write_file(root / "server/other.txt", 100)
        run_shell("mkdir documents; cp server/thesis.odt documents", root)
        nas.add_volume(root / "documents")
        with mount_share(root / "server", root / "cloud") as cloud:
            laptop.add_volume(cloud)
            wait_for_comparisons(nas, laptop)
            require(nas.call_api("GET", "whereis", path=TREE_PATH)["device_count"] == 2, "no second device")
            if not IS_CONTROL:
                (root / "server/thesis.odt").unlink()
            wait_for_comparisons(nas, laptop)
            status, content = nas.send_request("GET", "content", path=TREE_PATH)
            laptop.stop_process()
        if (status, content) != (200, (root / "documents/thesis.odt").read_bytes()):
            return f"expected the bytes of the confirmed copy; got {status}: {content[:300]}"


enter_mount_namespace()
run_case(find_violation)
