"""CON1: a connected device that has a complete copy of the listed version serves it while its disk is unavailable.

Trigger: a desktop pins the photos of its portable drive, and the drive is then taken away. The desktop still opens
them. A connected laptop is refused with "the file is not cached and device "desktop" cannot read it".

Cause (confirmed by the control): SourceSearch.Requests.startAttempt never asks the volume's last host as a holder.
--control has a third device pin the photos.
"""
# Expected failure: expected the bytes that desktop has pinned

import time

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from user_support import join_lines, require_condition, write_photos

PATH = "/Devices/drive/IMG_20190601_120000.jpg"


def find_violation(fixture):
    desktop = fixture.start_device("desktop")
    laptop = fixture.start_device("laptop", desktop)
    holder = fixture.start_device("nas", desktop) if IS_CONTROL else desktop
    write_photos(fixture.root / "drive", 2)
    desktop.run_cli("volume", "add", fixture.root / "drive", "--name", "drive", "--portable")
    desktop.rescan_volumes()
    wait_for_convergence(desktop, laptop, holder)
    holder.run_cli("pin", "/Devices/drive", "--wait")
    drive = (fixture.root / "drive").rename(fixture.root / "unplugged")
    require_condition(
        wait_until(lambda: "unavailable" in desktop.run_cli("volume", "list").stdout), "the drive is still available"
    )
    time.sleep(2)
    expected = (drive / PATH.rpartition("/")[2]).read_bytes()
    require_condition(holder.send_request("GET", "content", path=PATH) == (200, expected), "the pin is unreadable")
    status, content = laptop.send_request("GET", "content", path=PATH)
    if (status, content) != (200, expected):
        detail = join_lines(content[:400].decode(errors="replace"))
        return f"read on the laptop: expected the bytes that {holder.name} has pinned, got status {status}: {detail}"


run_case(find_violation)
