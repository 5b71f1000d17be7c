"""After a power loss that closely follows a restore, the device cannot start, and an edit that got 200 is unreachable.

Promise: an edit that got 200 is never lost (P1), and a power loss needs no action.
Cause: `serve` acknowledges writes without having synced the files that it found in the state directory. The documented
restore is a plain copy, which stays in the page cache for up to 30 s. Only the new write-ahead log is durable:
`format`, `device.key`, `identity` and the store's tables are empty afterwards.
--control syncs the file system after the copy.
Found by: the independent test of the core, on bf24f69.
"""
import shutil

from core_support import create_volume, stop_process
from network_support import IS_CONTROL, run_case, run_command, simulate_power_loss

FILE_PATH = "/Devices/laptop/files/tax.pdf"


def find_violation(fixture):
    file_system = fixture.create_file_system("disk")
    laptop = fixture.start_device("laptop")
    create_volume(laptop, fixture.root / "files", ["tax.pdf"])
    stop_process(laptop)
    laptop.home = shutil.copytree(laptop.home, file_system.mount_point / "home")
    if IS_CONTROL:
        run_command("sync", "--file-system", laptop.home)
    laptop.start_process()
    laptop.edit_entry(FILE_PATH, set={"note": "saved"})
    simulate_power_loss([file_system], [laptop])
    try:
        laptop.start_process()
    except RuntimeError:
        return f"laptop does not start after the power loss: {laptop.log_path.read_text().splitlines()[-1]}"
    if (note := laptop.stat_path(FILE_PATH)["attributes"].get("note")) != "saved":
        return f"the acknowledged note is {note!r} after the power loss"


run_case(find_violation)
