"""A device whose disk was full under 0.3.0 scans no more after the upgrade, until every member has been connected.

Promise: on a full disk, "Free some space. No restart is needed" (docs/operations.md, STO3), and a start upgrades
version 4 (UPG1). A device waits only if it may lack records of the volume (VOL5); this one has lost none.
Trigger: the state directory's disk is full while a file changes in a volume on another disk. The device is then
upgraded and gets free space, while another member is away or still runs 0.3.0.
Cause (marker confirmed, the rest inferred from the code): 0.3.0 advances the marker's position before the commit that
fails. Marker.isCoveredBy takes a marker without `change` and with a later position for lost records, and
WriterGate.areChangesLost then waits for every member, without a timeout.
--control leaves the disk with free space. Needs root; the first run builds 0.3.0 from the repository's history.
"""
# Expected failure: expected new.txt within 45 s

from core_support import fill_disk
from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, OperatedDevice, run_case
from operator_tools_support import DiskImage, build_release, get_volume, write_files

TIMEOUT_S = 45


def find_violation():
    old_launcher = build_release()
    with Household() as household:
        disk = DiskImage(household, "system", "ext4", "400M").mount_at(household.root / "system")
        laptop = household.add_device("laptop", launcher=old_launcher)
        nas = OperatedDevice(household.root, "nas", launcher=old_launcher)
        household.callback(nas.kill_process)
        nas.home = disk / "home"
        nas.run_cli("join", laptop.call_api("POST", "invitations")["code"], "--name", "nas")
        nas.start_process()
        nas.wait_until_ready()
        photos = household.create_files("photos", 2)
        nas.add_volume(photos)
        wait_for_convergence(nas, laptop)
        laptop.stop_process()
        if not IS_CONTROL:
            fill_disk(disk)
        for index in range(5):
            write_files(photos, f"while-full-{index}.txt")
            nas.send_request("POST", "volumes/rescan")
        nas.stop_process()
        (disk / "filler").unlink(missing_ok=True)
        nas.launcher = "./hometree"
        nas.start_process()
        nas.wait_until_ready()
        write_files(photos, "new.txt")
        if not wait_until(lambda: nas.find_entry("/Devices/nas/photos/new.txt"), TIMEOUT_S):
            volume = get_volume(nas, "photos")
            return f"expected new.txt within {TIMEOUT_S} s, got the state {volume['state']}: {volume['errors']}"


run_case(find_violation)
