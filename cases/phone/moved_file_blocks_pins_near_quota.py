"""A pin that fits in the browser's storage becomes ready.

Trigger: a pinned file moves to another volume, and the storage has no room for a second copy.
Cause: storing its bytes under the new ID failed at each try, before any download. --control doubles the quota.
Found by: the review of the fixes for phones.
"""

import contextlib
import os
import shutil

from core_support import link_files
from household import start_household, wait_until
from phone_support import (
    HOST_NAME,
    IS_CONTROL,
    Phone,
    enable_lan_listener,
    require_condition,
    run_phone_case,
    write_files,
)


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "inbox", {"video.bin": os.urandom(20_000_000)})
        for name in "inbox", "archive":
            nas.add_volume(root / name)
        nas.call_api("PUT", "folders", {"rule": ""}, path="/Trip")
        link_files(nas, "/Trip", nas.stat_path("/Devices/nas/inbox/video.bin")["id"])
        port = enable_lan_listener(nas)
        with contextlib.closing(Phone(root / "phone", nas, port)) as phone:
            phone.start_browser()
            phone.send_devtools_command(
                "Storage.overrideQuotaForOrigin",
                origin=f"https://{HOST_NAME}:{port}",
                quotaSize=64_000_000 if IS_CONTROL else 32_000_000,
            )
            phone.pair_with_device()
            phone.pin_directory("/Trip")
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()
            shutil.move(root / "inbox/video.bin", root / "archive")
            nas.rescan_volumes()
            require_condition(lambda: nas.stat_path("/Devices/nas/archive/video.bin")["links"], "the match")
            new_id = nas.stat_path("/Devices/nas/archive/video.bin")["id"]
            nas.call_api("POST", "digest", id=new_id)
            phone.connect_network()
            if not wait_until(lambda: [key.split()[1] for key in phone.read_file_keys()] == [new_id], 120):
                return f"120 s after the reconnection, the page shows {phone.get_text('main')[:300]!r}"


run_phone_case(find_violation)
