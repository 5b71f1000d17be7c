"""Devices that are short of processor time keep their links (P2, P4).

Trigger: both devices are stopped for 3 s, and the NAS continues 4 s before the laptop, which is within a link's timeout
of 8 s. `--control` continues both at once.

Cause: a late timer was taken for a wake, after which a link had 2 s to answer. See journal/overload.md.
"""

import os
import signal
import time

from household import run_case, start_household, wait_for_convergence
from scale_support import IS_CONTROL


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        log_length = len(nas.log_path.read_text())
        for device in (nas, laptop):
            device.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, device.process.pid, os.WSTOPPED | os.WNOWAIT)
        time.sleep(3)
        nas.process.send_signal(signal.SIGCONT)
        time.sleep(0 if IS_CONTROL else 4)
        laptop.process.send_signal(signal.SIGCONT)
        laptop.add_volume(root / "documents")
        wait_for_convergence(nas, laptop)
        closures = [line for line in nas.log_path.read_text()[log_length:].splitlines() if "disconnected from" in line]
        return f"expected the link to stay open, but the NAS logged: {closures[0]}" if closures else None


run_case(find_violation)
