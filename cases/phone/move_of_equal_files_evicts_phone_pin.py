"""A pinned file opens offline.

Trigger: two pinned files with equal bytes move to another volume, and their owner stops before the phone syncs.
Cause: the phone kept one source per digest, and deleted it after the first file. --control uses different bytes.
Found by: the review of the fix for moved pinned files.
"""

import shutil
import time

from household import start_household, wait_for_convergence
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        contents_by_name = {"a.txt": "ticket", "b.txt": "permit" if IS_CONTROL else "ticket"}
        write_files(root / "inbox", {**contents_by_name, "other.txt": "other"})
        for name in "inbox", "archive":
            laptop.add_volume(root / name)
        wait_for_convergence(nas, laptop)
        with start_phone(root, nas) as phone:
            phone.pin_directory("/Devices/laptop")
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()
            for name in contents_by_name:
                shutil.move(root / "inbox" / name, root / "archive")
            laptop.rescan_volumes()
            for name in contents_by_name:
                laptop.call_api("POST", "digest", path=f"/Devices/laptop/archive/{name}")
            wait_for_convergence(nas, laptop)
            laptop.kill_process()
            start_time = time.time()
            phone.connect_network()
            phone.wait_for_sync(start_time)
            require_condition(lambda: phone.read_store("pins")[0]["syncMillis"] >= start_time * 1000, "the pin's plan")
            phone.run_script("await navigator.locks.request('pins', () => null)")
            phone.disconnect_network()
            for name, expected in contents_by_name.items():
                if (text := phone.read_text_preview(f"/Devices/laptop/archive/{name}")) != expected:
                    return f"the pinned file {name} does not open: {text}"


run_phone_case(find_violation)
