"""docs/volumes.md: "a disk that the household already knows is adopted, with its file IDs".

A cabin computer syncs only through the portable drive. It is restored from a backup that predates the drive, so
"volume add" is run again. That creates a second volume: on every device /Devices/travel becomes two directories
with suffixes, each with all files. Cause: VolumeRegistrar.requireSynced exempts a marker that this device wrote
last, although another device created the volume and its bundle on the drive has just failed with REPLICA_BEHIND.
--control lets the restored device sync over the network before "volume add".

Found by: the independent test of the operator's tools, on bf24f69.
"""

# Expected failure: /Devices lists the one drive as

from household import wait_for_convergence
from operator_support import IS_CONTROL, Household, run_case


def find_violation():
    with Household() as household:
        desktop, cabin = household.add_devices("desktop", "cabin")
        backup = household.root / "backup"
        cabin.back_up_state(backup)
        drive = household.create_files("desktop-drive", 3)
        desktop.run_cli("volume", "add", drive, "--name", "travel", "--portable")
        wait_for_convergence(desktop, cabin)
        desktop.run_cli("sync", "wait")
        desktop.run_cli("sync", "pause")
        desktop.run_cli("folder", "create", "/Album")
        desktop.run_cli("volume", "rescan", "travel")
        drive = drive.rename(household.root / "cabin-drive")
        cabin.run_cli("volume", "add", drive, "--name", "travel", "--portable")
        cabin.run_cli("volume", "rescan", "travel")

        cabin.stop_process()
        cabin.restore_state(backup)
        cabin.start_process()
        if IS_CONTROL:
            desktop.run_cli("sync", "resume")
            wait_for_convergence(desktop, cabin)
        cabin.wait_until_ready()
        cabin.run_cli("sync", "accept-stale")
        cabin.run_cli("volume", "add", drive, "--name", "travel", "--portable", check=False)
        desktop.run_cli("sync", "resume")
        wait_for_convergence(desktop, cabin)
        names = [name for name in desktop.list_names("/Devices") if name.startswith("travel")]
        if names != ["travel"]:
            return f"/Devices lists the one drive as {names}"


run_case(find_violation)
