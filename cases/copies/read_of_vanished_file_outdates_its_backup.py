"""A file that its owner cannot read is served from its backup, and a restore gives it as it was.

Trigger: a file that has a duplicate and a backup vanishes from a mount of rclone, stays listed, and is read.
Cause: the vanished file is unverified, so the read gave it a new content version, which no disk has.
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
        run_shell("mkdir vault; cp server/thesis.odt server/duplicate.odt", root)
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
            status, content = nas.send_request("GET", "content", path=TREE_PATH)
            wait_for_comparisons(nas, laptop)
            restore = nas.run_cli("backup", "restore", "/Devices/laptop/cloud", root / "restored", check=False)
            laptop.stop_process()
        if (status, content) != (200, (root / "server/duplicate.odt").read_bytes()):
            return f"expected the bytes of the backup; got {status}: {content[:300]}"
        if restore.returncode:
            return f"expected a complete restore; got exit status {restore.returncode}: {restore.stderr.strip()}"


enter_mount_namespace()
run_case(find_violation)
