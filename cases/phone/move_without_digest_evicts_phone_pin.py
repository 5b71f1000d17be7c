"""A pinned file opens offline. Where it still does not, it names its owner, and the pin is not ready.

Trigger: a file of a pinned rule folder moves to another volume, and its owner stops before the phone syncs.
Cause: no recorded digest proves the phone's bytes to be those of the new ID. --control omits the move.
Found by: the independent test of phones and the page.
"""

# Expected failure: the moved file was refused until its owner returned

import shutil
import time

from core_support import create_volume
from household import start_household, wait_for_convergence
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        create_volume(laptop, root / "inbox", ["ticket.txt"])
        laptop.add_volume(root / "archive")
        laptop.call_api("PUT", "folders", {"rule": "ticket"}, path="/Trip")
        wait_for_convergence(nas, laptop)
        with start_phone(root, nas) as phone:
            phone.pin_directory("/Trip")
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()
            if not IS_CONTROL:
                shutil.move(root / "inbox/ticket.txt", root / "archive")
                laptop.rescan_volumes()
            wait_for_convergence(nas, laptop)
            laptop.kill_process()
            start_time = time.time()
            phone.connect_network()
            phone.wait_for_sync(start_time)
            require_condition(lambda: phone.read_store("pins")[0]["syncMillis"] >= start_time * 1000, "the pin's plan")
            phone.run_script("await navigator.locks.request('pins', () => null)")
            phone.disconnect_network()
            if not IS_CONTROL:
                if "Ready" in (text := phone.get_text("#readiness")):
                    return f"the pin lacks its file, but the page shows {text!r}"
                if "This file needs laptop" not in (text := phone.read_text_preview("/Trip/ticket.txt")):
                    return f"the preview shows {text!r}, expected a refusal that names laptop"
                laptop.start_process()
                phone.open_view("pins")
                phone.connect_network()
                phone.wait_for_text("#readiness", "Ready for your trip")
                phone.disconnect_network()
            if (text := phone.read_text_preview("/Trip/ticket.txt")) != "ticket.txt":
                return f"the pinned file does not open: {text}"
            return None if IS_CONTROL else "the moved file was refused until its owner returned"


run_phone_case(find_violation)
