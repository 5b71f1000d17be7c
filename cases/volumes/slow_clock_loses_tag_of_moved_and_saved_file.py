#!/usr/bin/env python3
"""With a clock that is 15 minutes slow, a file that moves to that device and is then saved loses its annotations.

Promise (A3, IDN2, P4): annotations follow a file to another device "in any arrival order", and the outcome does not
depend on clocks. docs/matching.md: "Clock skew is allowed for once a chain of connections has linked the two devices".

Trigger: the clock of the NAS is constantly 15 minutes behind, and both devices have measured that. While the laptop
does not sync, a tagged file moves from it to the NAS, both scan, and the file is saved on the NAS. A second file, which
is not saved, keeps its tag. With --control the clocks are equal.

Cause (read in the code, not confirmed by a change): ContentMatcher.computeEarliestMoveMillis clamps lagMillis at 0, so
it corrects only for a local clock that is ahead. The save then seems to precede the move.
"""
# Expected failure: expected the tag 'tax' on both moved files

import time

from disk_support import move_across_volumes, write_file
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

CLOCK_OFFSET_S = 0 if IS_CONTROL else -900
NAMES = ["saved.pdf", "unchanged.pdf"]


def find_violation(fixture):
    nas = fixture.start_device("nas", clock_offset_s=CLOCK_OFFSET_S)
    laptop = fixture.start_device("laptop", nas)
    source, target = fixture.root / "desk", fixture.root / "archive"
    for index, name in enumerate(NAMES):
        write_file(source / name, 3000 + index)
    laptop.add_volume(source)
    nas.add_volume(target)
    for name in NAMES:
        laptop.edit_entry(f"/Devices/laptop/desk/{name}", add_tags=["tax"])
    wait_for_convergence(nas, laptop)
    if not wait_until(lambda: abs(nas.get_status()["peers"][0]["clock_skew_millis"] / 1000 + CLOCK_OFFSET_S) < 5):
        raise RuntimeError("the NAS has not measured the clock skew")
    laptop.call_api("POST", "sync/pause")
    for name in NAMES:
        move_across_volumes(source / name, target / name)
    nas.rescan_volumes()
    laptop.rescan_volumes()
    time.sleep(2)
    write_file(target / "save.tmp", 3000, time.time() + CLOCK_OFFSET_S)
    (target / "save.tmp").rename(target / "saved.pdf")
    nas.rescan_volumes()
    laptop.call_api("POST", "sync/resume")
    wait_for_convergence(nas, laptop)

    def get_tags():
        return {name: nas.stat_path(f"/Devices/nas/archive/{name}")["tags"] for name in NAMES}

    if not wait_until(lambda: get_tags() == {name: ["tax"] for name in NAMES}, 30):
        return f"expected the tag 'tax' on both moved files; got {get_tags()}"
    return None


run_case(find_violation)
