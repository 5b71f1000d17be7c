"""On a full XFS disk, `sync pause` fails with 507 once the disk reserve has been used.

Promise: `sync pause` stops all peer traffic until `resume`, across restarts (docs/operations.md).
Cause: the pause created a file, and another writer had taken the blocks of the reserve.
--control uses ext4.
Found by: the review of the full-disk fixes.
"""
from core_support import create_volume, fill_disk, stop_process
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    file_system = fixture.create_file_system("disk", "ext4" if IS_CONTROL else "xfs")
    nas = fixture.start_device("nas", home=file_system.mount_point / "home")
    create_volume(nas, fixture.root / "files", ["tax.pdf"])
    edit = {"id": nas.stat_path("/Devices/nas/files/tax.pdf")["id"]}
    for round_number in range(3):
        fill_disk(file_system.mount_point)
        for index in range(10_000):
            if nas.send_request("POST", "edits", {"edits": [{**edit, "set": {"note": str(index)}}]})[0] == 507:
                break
        else:
            raise RuntimeError("the store still accepts edits")
        result = nas.run_cli("sync", "pause", check=False)
        if result.returncode != 0:
            return f"pause {round_number + 1} fails: {result.stderr.strip()}"
        result = nas.run_cli("sync", "resume", check=False)
        if result.returncode != 0:
            return f"resume {round_number + 1} fails: {result.stderr.strip()}"
    nas.run_cli("sync", "pause")
    stop_process(nas)
    (file_system.mount_point / "filler").unlink()
    nas.start_process()
    if not nas.get_status()["paused"]:
        return "the restart ended the pause"


run_case(find_violation)
