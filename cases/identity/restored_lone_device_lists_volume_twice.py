"""A device whose backup knows no other member lists a later volume once if it adds it again before syncing.

Promise: a restored state directory catches up, and file IDs are stable (docs/operations.md, docs/promises.md).
Cause: VolumeRegistrar takes the volume in the disk's marker for lost, because it knows no peer that could have it.
--control syncs instead of adding the volume again.
Found by: the independent test of the operator's tools.
"""
from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case


def find_violation():
    with Household() as household:
        nas = household.add_device("nas")
        nas.back_up_state(household.root / "backup")
        directory = household.create_files("files", 2)
        nas.add_volume(directory)
        laptop = household.add_device("laptop", nas)
        wait_for_convergence(nas, laptop)
        laptop.stop_process()
        nas.stop_process()
        nas.restore_state(household.root / "backup")
        nas.start_process()
        nas.wait_until_ready()
        nas.run_cli("sync", "accept-stale")
        if not IS_CONTROL:
            nas.add_volume(directory)
        laptop.start_process()
        wait_for_convergence(nas, laptop)
        wait_until(lambda: laptop.list_names("/Devices/nas") == ["files"])
        names = laptop.list_names("/Devices/nas")
        if names != ["files"]:
            return f"one directory is listed as the volumes {names}"


run_case(find_violation)
