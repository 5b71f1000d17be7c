"""A backup that is added again counts copies that another host of its drive has deleted.

Promise: docs/backups.md: `backup wait` ends once every file has a current copy, and only such a copy counts.
Trigger: the NAS backs up to a portable drive. On the laptop, `backup remove --delete-copies` empties that drive. Back
at the NAS, `backup add` starts the same backup again. There is no fault.
Cause: the NAS still has the catalog's index, because only the deleting host clears its own. Catalog takes an index
without segments for a deleted catalog directory, and writes it back, so the planner publishes every former copy. The
scrub then withdraws 1,000 files per step, with a pause of 2 s, and the backup is `current` in each pause.
--control deletes the copies on the NAS.
"""


from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case

SOURCE, TARGET = "/Devices/laptop/docs", "/Devices/travel"
FILE_COUNT = 3000


def is_current(device):
    return device.call_api("GET", "backups")["backups"][0]["state"] == "current"


def find_violation():
    with Household() as household:
        laptop, nas = household.add_devices("laptop", "nas")
        laptop.add_volume(household.create_files("docs", FILE_COUNT))
        path_on_nas, path_on_laptop = household.root / "on-nas", household.root / "on-laptop"
        path_on_nas.mkdir()
        nas.run_cli("volume", "add", path_on_nas, "--name", "travel", "--portable", "--managed")
        wait_for_convergence(laptop, nas)
        laptop.run_cli("backup", "add", SOURCE, "--to", TARGET)
        laptop.run_cli("backup", "wait")

        if IS_CONTROL:
            nas.run_cli("backup", "remove", SOURCE, "--delete-copies")
        path_on_nas.rename(path_on_laptop)
        laptop.run_cli("volume", "add", path_on_laptop, "--name", "travel", "--portable")
        wait_for_convergence(laptop, nas)
        if not IS_CONTROL:
            laptop.run_cli("backup", "remove", SOURCE, "--delete-copies")
        path_on_laptop.rename(path_on_nas)
        nas.rescan_volumes()
        wait_for_convergence(laptop, nas)

        laptop.run_cli("backup", "add", SOURCE, "--to", TARGET)
        if not wait_until(lambda: is_current(laptop), 120):
            raise RuntimeError("the backup is not current after 120 s")
        copy_count = len(list(path_on_nas.glob("Backups/**/*.txt")))
        if copy_count < FILE_COUNT:
            return f"the backup is current with {copy_count} of {FILE_COUNT} copies on its drive"


run_case(find_violation)
