"""A paired phone stays signed in.

Trigger: the browser is killed just after the pairing.
Cause: Chromium writes cookies to disk only every 30 s. --control closes the browser normally.
Found by: the independent test of phones and the page.
"""

import contextlib
import os
import signal

from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_phone


def find_violation():
    with start_household("nas") as (root, nas), start_phone(root, nas) as phone:
        if not IS_CONTROL:
            os.kill(phone.browser_process_id, signal.SIGKILL)
            with contextlib.suppress(RuntimeError):
                phone.stop_browser()
        phone.restart_browser("service-worker.js")
        if phone.run_script("return (await fetch('v1/status')).status") == 401:
            return "the phone is signed out"


run_phone_case(find_violation)
