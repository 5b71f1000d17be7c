"""A command ends with a message when its device does not answer.

Trigger: the device is stopped by SIGSTOP before `backup accept`. --control leaves it running.
Cause: ApiRequest gives a change of a volume or a backup no read timeout, because it may wait for bulk work.
"""

import signal
import subprocess
import sys

from household import run_case, start_household

TIMEOUT_S = 80


def find_violation() -> str | None:
    with start_household("nas") as (_, nas):
        if "--control" not in sys.argv:
            nas.process.send_signal(signal.SIGSTOP)
        try:
            command = ["./hometree", "backup", "accept", "photos", "--home", nas.home]
            subprocess.run(command, env=nas.environment, capture_output=True, timeout=TIMEOUT_S)
            return None
        except subprocess.TimeoutExpired:
            return f"`backup accept` was still waiting after {TIMEOUT_S} s; expected an error after 60 s"
        finally:
            nas.process.send_signal(signal.SIGCONT)


run_case(find_violation)
