"""After a refused read, a frozen owner's files are `offline` until it answers (docs/routes.md).

They stayed `online` until the link timed out. `--control` kills the owner instead.
"""

import os
import signal

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from route_support import measure_request, start_devices

PATH = "/Devices/laptop/documents/essay.txt"


def find_violation(fixture):
    nas, laptop = start_devices(fixture, "nas", "laptop")
    volume = fixture.root / "documents"
    volume.mkdir()
    (volume / "essay.txt").write_text("essay")
    (volume / "notes.txt").write_text("some notes")
    laptop.add_volume(volume)
    wait_for_convergence(nas, laptop)
    if IS_CONTROL:
        laptop.kill_process()
    else:
        laptop.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, laptop.process.pid, os.WSTOPPED | os.WNOWAIT)
    outcome, _ = measure_request(nas, "GET", "content", path=PATH)
    availability = nas.stat_path(PATH)["availability"]
    if availability != "offline":
        return f"the file is listed as {availability} after the outcome {outcome}"
    if IS_CONTROL:
        laptop.start_process()
    else:
        laptop.process.send_signal(signal.SIGCONT)
    if not wait_until(lambda: nas.stat_path(PATH)["availability"] == "online"):
        return "the file is not online 60 s after its owner's return"
    return None


run_case(find_violation)
