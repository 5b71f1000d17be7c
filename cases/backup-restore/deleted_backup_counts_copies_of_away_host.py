"""Files count a copy in a backup that was deleted with all its copies.

Promise: docs/promises.md, A4: a file is said to have a copy only if separate storage holds its content.
Trigger: a laptop that is away backs up a new file to a portable drive, which is unplugged before its bundle is due
again. The NAS runs `backup remove --delete-copies` on that drive, and the laptop then returns.
Cause: OpenBackup.deleteCopies withdraws only the properties that its own replica has, and CopyPublisher skips each
history whose revision has not arrived. BackupCopies counts a property without checking that its backup exists, and no
worker is left to withdraw it.
--control runs `volume rescan` before the drive is unplugged, which brings its bundle up to date.
"""


from core_support import write_random_notes
from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case

SOURCE, TARGET = "/Devices/laptop/docs", "/Devices/travel"
NOTE_COUNT, NOTE_LENGTH = 1500, 16_000


def list_copied_names(device):
    return sorted(entry["name"] for entry in device.list_entries("search", rule="copies:2"))


def find_violation():
    with Household() as household:
        laptop, nas = household.add_devices("laptop", "nas")
        docs = household.create_files("docs", 3)
        laptop.add_volume(docs)
        laptop.add_volume(household.create_files("annotated", NOTE_COUNT))
        path_on_nas, path_on_laptop = household.root / "on-nas", household.root / "on-laptop"
        path_on_nas.mkdir()
        nas.run_cli("volume", "add", path_on_nas, "--name", "travel", "--portable", "--managed")
        wait_for_convergence(laptop, nas)
        path_on_nas.rename(path_on_laptop)
        laptop.run_cli("volume", "add", path_on_laptop, "--name", "travel", "--portable")
        laptop.run_cli("backup", "add", SOURCE, "--to", TARGET)
        laptop.run_cli("backup", "wait")
        wait_for_convergence(laptop, nas)

        laptop.call_api("POST", "sync/pause")
        # The bundle then has 12 MB, so the next one is due in two minutes.
        file_ids = [entry["id"] for entry in laptop.list_entries(path="/Devices/laptop/annotated")]
        write_random_notes(laptop, file_ids, NOTE_LENGTH)
        laptop.rescan_volumes()
        (docs / "trip.txt").write_text("written during the trip")
        if not wait_until(lambda: "trip.txt" in list_copied_names(laptop)):
            raise RuntimeError("trip.txt was not backed up")
        if IS_CONTROL:
            laptop.rescan_volumes()
        path_on_laptop.rename(path_on_nas)
        nas.rescan_volumes()
        nas.run_cli("backup", "remove", SOURCE, "--delete-copies")
        laptop.call_api("POST", "sync/resume")
        wait_for_convergence(laptop, nas)

        if any(path_on_nas.glob("Backups/**/*.txt")):
            raise RuntimeError("the drive still has copies")
        if not wait_until(lambda: not list_copied_names(laptop), 10):
            whereis = laptop.run_cli("whereis", f"{SOURCE}/trip.txt").stdout
            return f"copies:2 counts a deleted copy of {list_copied_names(laptop)}: {' '.join(whereis.split())}"


run_case(find_violation)
