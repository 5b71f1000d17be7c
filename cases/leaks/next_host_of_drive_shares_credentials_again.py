"""What `volume edit` has excluded stays excluded, on another host of the drive too (VOL7, VOL9).

Trigger: a portable drive was added with --include-credentials on both hosts. One host runs `volume edit
--no-include-credentials`, the devices sync, and the drive moves to the other host.
Cause (confirmed by reading): AttachmentRecords keeps the options per device, and restrictAttachment reads only this
device's record. Neither the command nor docs/volumes.md says so.
--control does not move the drive.
"""
# Expected failure: expected the statuses [404, 200] for the private key and letter.txt

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence

KEY_PATH = "/Devices/drive/.ssh/id_ed25519"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        drive = root / "drive"
        write_file(drive / "letter.txt")
        write_file(drive / ".ssh/id_ed25519")
        for host in nas, laptop:
            drive = drive.rename(root / f"drive-at-{host.name}")
            host.run_cli("volume", "add", drive, "--name", "drive", "--portable", "--include-credentials")
            wait_for_convergence(nas, laptop)
        laptop.run_cli("volume", "edit", "drive", "--no-include-credentials")
        wait_for_convergence(nas, laptop)
        require(not nas.find_entry(KEY_PATH), "the edit did not remove the key from the tree")
        if not IS_CONTROL:
            drive.rename(root / "drive-at-nas")
        for device in laptop, nas:
            device.send_request("POST", "volumes/rescan")
        wait_for_convergence(nas, laptop)
        paths = KEY_PATH, "/Devices/drive/letter.txt"
        statuses = [laptop.send_request("GET", "content", path=path)[0] for path in paths]
        if statuses != [404, 200]:
            return f"expected the statuses [404, 200] for the private key and letter.txt; got {statuses}"


run_case(find_violation)
