"""A pinned file stays on the phone.

Trigger: a pinned file moves to another volume, its owner stops, and the phone has no room for a second copy.
Cause: the bytes could not be stored under the new ID, so the old copy was deleted. --control doubles the quota.
Found by: the review of the fixes for phones.
"""

import contextlib
import os
import shutil

from core_support import link_files
from household import start_household, wait_for_convergence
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
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_files(root / "inbox", {"video.bin": os.urandom(20_000_000)})
        for name in "inbox", "archive":
            laptop.add_volume(root / name)
        old_id = laptop.stat_path("/Devices/laptop/inbox/video.bin")["id"]
        laptop.call_api("PUT", "folders", {"rule": ""}, path="/Trip")
        link_files(laptop, "/Trip", old_id)
        wait_for_convergence(nas, laptop)
        port = enable_lan_listener(nas)
        with contextlib.closing(Phone(root / "phone", nas, port)) as phone:

            def list_stored_ids():
                return [key.split()[1] for key in phone.read_file_keys()]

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
            laptop.rescan_volumes()
            require_condition(lambda: laptop.stat_path("/Devices/laptop/archive/video.bin")["links"], "the match")
            new_id = laptop.stat_path("/Devices/laptop/archive/video.bin")["id"]
            laptop.call_api("POST", "digest", id=new_id)
            require_condition(lambda: nas.send_request("GET", "digest", id=new_id)[0] == 200, "the recorded digest")
            wait_for_convergence(nas, laptop)
            laptop.kill_process()
            phone.connect_network()
            require_condition(lambda: old_id not in list_stored_ids(), "the release of the old ID")
            if new_id not in list_stored_ids():
                return "the phone has deleted the pinned file"


run_phone_case(find_violation)
