"""A file is said to have a copy only if separate storage holds its content (A4).

Trigger: a file that has a backup vanishes from a mount of rclone, as from a pool that has lost a disk. A rescan
reports that, and keeps it listed. The backup is then the only copy.
Cause: BackupCopies.countDevices counts the device of every listed file, and no record says that it has vanished.
CopyVerifier.confirmCopy gets `owner_unreachable` for it, which refutes nothing.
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
        run_shell("mkdir vault", root)
        with mount_share(root / "server", root / "cloud") as cloud:
            laptop.add_volume(cloud)
            nas.call_api("POST", "volumes", {"path": str(root / "vault"), "name": "vault", "managed": True})
            wait_for_comparisons(nas, laptop)
            nas.run_cli("backup", "add", "/Devices/laptop/cloud", "--to", "/Devices/nas/vault")
            nas.run_cli("backup", "wait")
            wait_for_comparisons(nas, laptop)
            require(nas.call_api("GET", "whereis", path=TREE_PATH)["device_count"] == 2, "no second device")
            if not IS_CONTROL:
                (root / "server/thesis.odt").unlink()
            wait_for_comparisons(nas, laptop)
            device_count = nas.call_api("GET", "whereis", path=TREE_PATH)["device_count"]
            laptop.stop_process()
        if device_count != (expected_count := 2 if IS_CONTROL else 1):
            return f"expected a device count of {expected_count} after the rescan; whereis counts {device_count}"


enter_mount_namespace()
run_case(find_violation)
