"""A file that moves under a new name keeps its tag, if only a third device connects two whose clocks differ.

Cause: each device knew only the skews that it had measured itself since its start.
--control gives all devices the same clock.
Found by: a review of the histories that leave the same observations.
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
    relay = fixture.start_device("relay", clock_offset_s=0)
    nas = fixture.start_device("nas", relay, clock_offset_s=0)
    nas.add_volume(target)
    nas.call_api("POST", "sync/pause")
    laptop = fixture.start_device("laptop", relay, clock_offset_s=SKEW_S)
    laptop.add_volume(source)
    laptop.edit_entry("/Devices/laptop/source/draft", add_tags=["kept"])
    laptop.rescan_volumes()
    if not wait_until(lambda: not laptop.get_status()["comparing"]):
        raise RuntimeError("laptop did not finish hashing the tagged file")

    shutil.copy2(source / "draft", target / "report")
    (source / "draft").unlink()
    for device in laptop, nas:
        device.rescan_volumes()
    wait_for_convergence(laptop, relay)
    laptop.kill_process()
    relay.kill_process()
    for device in relay, nas:
        device.set_clock_offset(DELAY_S)
    relay.start_process()
    nas.call_api("POST", "sync/resume")
    wait_for_convergence(relay, nas)

    if not wait_until(lambda: nas.stat_path("/Devices/nas/target/report")["tags"] == ["kept"]):
        return "the moved file lacks its tag"


run_case(find_violation)
