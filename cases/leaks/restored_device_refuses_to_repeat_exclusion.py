"""A restored device refuses the `volume exclude` that it asks for, so `sync accept-stale` shares the directory again.

Promise: "Without a peer, repeat any later `lan revoke`, `lan pair`, `volume edit` and `volume exclude`, then run
`hometree sync accept-stale`" (docs/operations.md and the text of `status`; REP5, VOL9).
Trigger: a directory of a read-only share is excluded after the backup of the state directory, which is then restored
without a peer. The command fails with status 1, and with --allow-stale with status 3.
Cause (inferred from the code): WriterGate keeps each volume of a restored device waiting, and
ExclusionEndpoints.getAttachedVolume calls requireScanned before it writes the exclusion. The route also has the
session check, which the token of the lost command fails.
--control restarts the device without a restore. Needs root.
"""
# Expected failure: after the documented steps, expected ['letter.txt']

from household import wait_for_convergence
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files

VOLUME = "/Devices/nas/share"


def find_violation():
    with Household() as household:
        image = DiskImage(household, "share", "ext4")
        write_files(image.mount_at(household.root / "share"), "letter.txt", "Private/diary.txt")
        image.unmount_image()
        nas, laptop = household.add_devices("nas", "laptop")
        nas.add_volume(image.mount_at(household.root / "share", "-o", "ro"))
        wait_for_convergence(nas, laptop)
        laptop.stop_process()
        nas.back_up_state(household.root / "backup")
        nas.run_cli("volume", "exclude", f"{VOLUME}/Private")
        nas.stop_process()
        if not IS_CONTROL:
            nas.restore_state(household.root / "backup")
        nas.start_process()
        nas.wait_until_ready()
        result = nas.run_cli("volume", "exclude", f"{VOLUME}/Private", check=False)
        if result.returncode != 0:
            result = nas.run_cli("volume", "exclude", f"{VOLUME}/Private", "--allow-stale", check=False)
        nas.run_cli("sync", "accept-stale")
        nas.rescan_volumes()
        if (paths := list_tree(nas, VOLUME)) != ["letter.txt"]:
            return (
                f"after the documented steps, expected ['letter.txt'], got {paths}; volume exclude exited with"
                f" {result.returncode}: {result.stderr.strip()}"
            )


run_case(find_violation)
