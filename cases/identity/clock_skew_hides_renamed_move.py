"""A file that moves under a new name from a device whose clock is ahead loses its tag, if the deletion arrives late.

Cause: the 10-minute window of a move compared the timestamps of two devices without their measured skew.
--control gives both devices the same clock.
Found by: the simulator.
"""

import shutil

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

SKEW_S = 0 if IS_CONTROL else 3600
DELAY_S = 1800


def find_violation(fixture):
    source, target = fixture.root / "source", fixture.root / "target"
    for directory in source, target:
        directory.mkdir()
        (directory / "other").write_text(directory.name)
    (source / "draft").write_text("the tagged file")
    nas = fixture.start_device("nas", clock_offset_s=0)
    laptop = fixture.start_device("laptop", nas, clock_offset_s=SKEW_S)
    laptop.add_volume(source)
    nas.add_volume(target)
    laptop.edit_entry("/Devices/laptop/source/draft", add_tags=["kept"])
    laptop.rescan_volumes()
    if not wait_until(lambda: not laptop.get_status()["comparing"]):
        raise RuntimeError("laptop did not finish hashing the tagged file")
    wait_for_convergence(laptop, nas)

    laptop.call_api("POST", "sync/pause")
    shutil.copy2(source / "draft", target / "report")
    (source / "draft").unlink()
    for device, offset_s in (laptop, SKEW_S), (nas, 0):
        device.rescan_volumes()
        device.set_clock_offset(offset_s + DELAY_S)
    laptop.call_api("POST", "sync/resume")
    wait_for_convergence(laptop, nas)

    if not wait_until(lambda: nas.stat_path("/Devices/nas/target/report")["tags"] == ["kept"]):
        return "the moved file lacks its tag"


run_case(find_violation)
