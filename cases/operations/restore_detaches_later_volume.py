"""docs/operations.md: after a restore of the state directory there is "nothing" to do.

A volume is added after the backup. The restored laptop catches up and is still that volume's host in every replica,
but it never scans or serves it again: deleted files stay listed as online, new ones never appear, every read fails,
and neither "status" nor "volume rescan" says anything. Cause: the volume's path is only in the local Attachment,
which the restore removed. AttachedVolumes starts scanners for attachments alone, and Node.getStatus has no warning
for a volume whose host is this device and that has no attachment. The case also passes if "status" names the
volume. --control adds the volume before the backup.

Found by: the independent test of the operator's tools, on bf24f69.
"""

# Expected failure: the owner's own read returns

from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case


def find_violation():
    with Household() as household:
        nas, laptop = household.add_devices("nas", "laptop")
        photos, backup = household.create_files("photos", 3), household.root / "backup"
        if IS_CONTROL:
            laptop.add_volume(photos)
        laptop.back_up_state(backup)
        if not IS_CONTROL:
            laptop.add_volume(photos)
        wait_for_convergence(nas, laptop)
        laptop.stop_process()
        laptop.restore_state(backup)
        laptop.start_process()
        wait_for_convergence(nas, laptop)

        (photos / "file-0.txt").unlink()
        (photos / "new.txt").write_text("new")
        laptop.run_cli("volume", "rescan")
        laptop.run_cli("sync", "wait")
        expected_names = ["file-1.txt", "file-2.txt", "new.txt"]
        if not wait_until(
            lambda: nas.list_names("/Devices/laptop/photos") == expected_names or "photos" in str(laptop.get_status()),
            30,
        ):
            read_status = laptop.send_request("GET", "content", path="/Devices/laptop/photos/file-1.txt")[0]
            return (
                f"the tree lists {nas.list_names('/Devices/laptop/photos')}, the disk has {expected_names};"
                f" the owner's own read returns {read_status}; warnings: {laptop.get_status()['errors']}"
            )


run_case(find_violation)
