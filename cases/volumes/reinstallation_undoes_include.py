"""A reinstallation undoes a synced `volume include`: the directory leaves every device's tree again.

Promise: a saved change is never lost (B1), and `volume include` shares the directory again (docs/volumes.md, VOL9).
Trigger: the volume ~/Documents, with an excluded directory, is replaced by a volume for ~, which inherits the
exclusion. The directory is included. The device is later reinstalled, and adds the same volume.
Cause: Documents/.hometree/excluded stays on the disk, and only a receipt in the local store said that it was inherited
already. Any device without that receipt adopted it again.
--control excludes the directory in the volume for ~ itself.
"""

from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import list_tree, write_files

VOLUME = "/Devices/laptop/home"


def find_violation():
    with Household() as household:
        home = household.root / "home"
        write_files(home, "Documents/letter.txt", "Documents/Wedding/plan.txt")
        nas, former_laptop = household.add_devices("nas", "laptop")
        if IS_CONTROL:
            former_laptop.run_cli("volume", "add", home, "--name", "home", "--exclude", "Documents/Wedding")
        else:
            former_laptop.run_cli("volume", "add", home / "Documents", "--name", "documents", "--exclude", "Wedding")
            former_laptop.run_cli("volume", "remove", "documents", "--yes")
            former_laptop.run_cli("volume", "add", home, "--name", "home")
        former_laptop.run_cli("volume", "include", f"{VOLUME}/Documents/Wedding")
        wait_for_convergence(nas, former_laptop)
        expected = list_tree(nas, VOLUME)
        if "Documents/Wedding/plan.txt" not in expected:
            return f"expected volume include to share the directory, got {expected}"
        former_laptop.stop_process()
        wait_until(lambda: not nas.get_status()["peers"][0]["connected"])
        laptop = household.add_device("reinstalled", nas, "laptop")
        laptop.run_cli("device", "retire", "laptop-old")
        laptop.add_volume(home)
        wait_for_convergence(nas, laptop)
        if (paths := list_tree(nas, VOLUME)) != expected:
            return f"after the reinstallation, expected the NAS to list {expected}, got {paths}"


run_case(find_violation)
