#!/usr/bin/env python3
"""After a restart, a device whose disk was full serves an older version of a file than it has already served.

Promise (CON2, B5, docs/content.md): if the owner is unreachable and "this device has already served a newer version
than it lists", a read returns "only that version, from the cache or a holder".

Trigger: the laptop has a file cached, and its disk fills up. It reads the file's new version from the NAS, restarts,
and reads the file again while the NAS is off. With --control the laptop does not restart.

Cause (confirmed by its warning): UnlistedRevisions.storeRevision keeps the served revision only in memory if the store
refuses the write. A full disk is also what keeps the replica, and so the cache, at the older version.
"""
# Expected failure: expected b'the new budget', which this device had served, or a refusal

from core_support import fill_disk
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

PATH = "/Devices/nas/docs/budget.txt"


def find_violation(fixture):
    disk = fixture.create_file_system("laptop-disk", size_bytes=500 << 20)
    nas = fixture.start_device("nas")
    laptop = fixture.start_device("laptop", nas, home=disk.mount_point / "home")
    (documents := fixture.root / "docs").mkdir()
    (documents / "budget.txt").write_text("old budget")
    nas.add_volume(documents)
    wait_for_convergence(nas, laptop)
    laptop.send_request("GET", "content", path=PATH)
    if not wait_until(lambda: laptop.stat_path(PATH)["availability"] == "cached"):
        raise RuntimeError("the laptop has not cached the file")
    edit = {"id": laptop.stat_path(PATH)["id"], "set": {"note": "x" * 16_000}}

    def is_write_refused():
        fill_disk(disk.mount_point)
        edit["set"]["note"] = edit["set"]["note"][1:]
        return laptop.send_request("POST", "edits", {"edits": [edit]})[0] == 507

    if not wait_until(is_write_refused):
        raise RuntimeError("the laptop still accepts edits")
    (documents / "budget.txt").write_text("the new budget")
    nas.rescan_volumes()
    if (answer := laptop.send_request("GET", "content", path=PATH)) != (200, b"the new budget"):
        return f"expected the new version from the connected NAS; got {answer}"
    nas.kill_process()
    if not IS_CONTROL:
        laptop.process.terminate()
        laptop.process.wait()
        laptop.start_process()
    wait_until(lambda: laptop.send_request("GET", "list", path="/")[0] == 200)
    status, content = laptop.send_request("GET", "content", path=PATH)
    if status == 200 and content != b"the new budget":
        return f"expected b'the new budget', which this device had served, or a refusal; got status 200 and {content}"
    return None


run_case(find_violation)
