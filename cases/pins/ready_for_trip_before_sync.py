"""After docs/phones.md's procedure (open the page, wait for "Ready for your trip"), every pinned file must open
offline.

Cause: phone-pins.js, answerPinRequest returns the `ready` flags that the previous session stored. Nothing resets
them at the page's start or when tree-sync.js replaces the manifest; background.js, updatePins recomputes them only
at a later status poll, and only online. --control ignores the status for the first 10 s.

Found by: the independent test of phones and access, on bf24f69.
"""

# Expected failure: after 'Ready for your trip', the offline page says

import time

from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

PINNED_PATH = "/Devices/nas/disk/trip"


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"trip/hotel.txt": "hotel"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.pin_directory(PINNED_PATH)
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.stop_browser()
            write_files(root / "disk", {"trip/boarding pass.txt": "seat 12A"})
            nas.rescan_volumes()

            start_time = time.time()
            phone.restart_browser("#/pins")
            phone.wait_for_sync(start_time)
            time.sleep(10 if IS_CONTROL else 0)
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()

            phone.restart_browser("#/pins")
            phone.wait_for_text("main", "On this phone")
            readiness = phone.get_text("#readiness")
            text = phone.read_text_preview(f"{PINNED_PATH}/boarding pass.txt")
            if text != "seat 12A":
                return (
                    f"after 'Ready for your trip', the offline page says "
                    f"{readiness!r}, and a listed file of the pin shows {text!r}"
                )


run_phone_case(find_violation)
