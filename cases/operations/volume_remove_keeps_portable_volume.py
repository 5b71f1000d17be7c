""" "a removed volume is not listed, counted or matched; volume restore returns it". docs/volumes.md: from every
device's tree.

On a device that has hosted a portable drive, but not last, "volume remove" exits 0 with 'Removed volume ...
"hometree volume restore" undoes this'. The volume stays listed everywhere, "volume restore" fails, and this device
silently stops importing the drive's bundles. Cause: AttachedVolumes.removeVolume only deletes the local attachment
if another device is the host, and VolumeCommand.removeVolume reports a removal regardless. --control runs the
command on the drive's last host.

Found by: the independent test of the operator's tools, on bf24f69.
"""

# Expected failure: and 'volume restore' printed

from household import wait_for_convergence
from operator_support import IS_CONTROL, Household, run_case


def find_violation():
    with Household() as household:
        desktop, laptop = household.add_devices("desktop", "laptop")
        drive = household.create_files("desktop-drive", 3)
        desktop.run_cli("volume", "add", drive, "--name", "travel", "--portable")
        wait_for_convergence(desktop, laptop)
        drive = drive.rename(household.root / "laptop-drive")
        laptop.run_cli("volume", "add", drive, "--name", "travel", "--portable")
        wait_for_convergence(desktop, laptop)

        remover = laptop if IS_CONTROL else desktop
        removal = remover.run_cli("volume", "remove", "travel", "--yes", check=False)
        wait_for_convergence(desktop, laptop)
        if removal.stdout.startswith("Removed") and "travel" in remover.list_names("/Devices"):
            restoration = remover.run_cli("volume", "restore", "travel", check=False)
            return (
                f"'volume remove' printed {removal.stdout.strip()!r}, but "
                f"/Devices/travel lists {remover.list_names('/Devices/travel')}"
                f" and 'volume restore' printed {restoration.stderr.strip()!r}"
            )


run_case(find_violation)
