"""A pin that fits in the browser's storage becomes ready, also after a file changes (docs/phones.md; PHO6).

Trigger: a pinned file takes 20 MB of a quota of 35 MB, and is saved again with the same size. The pin never becomes
ready again, and the file does not open offline. --control replaces it with a file of 5 MB.
Cause (inferred): `PinPlanner.listUnusedKeys` in web/offline/pin-plan.js keeps the outdated version until its
replacement is complete, although the page never serves it.
"""
# Expected failure: after 45 s; expected 'Ready'

import os
import time

from household import start_household, wait_until
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

QUOTA_BYTES = 35_000_000


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"trip/video.bin": os.urandom(20_000_000)})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.restart_with_quota(QUOTA_BYTES)
            phone.pin_directory("/Devices/nas/disk/trip")
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()
            write_files(root / "disk", {"trip/video.bin": os.urandom(5_000_000 if IS_CONTROL else 20_000_000)})
            nas.rescan_volumes()
            start_time = time.time()
            phone.connect_network()
            phone.wait_for_sync(start_time)
            time.sleep(3)  # The page renews its report every 1.5 s.
            if not wait_until(lambda: "Ready for your trip" in phone.get_text("#readiness"), 45):
                return (f"a pin of 20 MB with a quota of 35 MB says {phone.get_text('.pin')!r} after 45 s;"
                        " expected 'Ready'")
            return None


run_phone_case(find_violation)
