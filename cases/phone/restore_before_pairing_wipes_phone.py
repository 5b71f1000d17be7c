"""While a restored device catches up, its phones show their stored tree, and only a revocation deletes a phone's data
(docs/phones.md, docs/operations.md "After a restore"; PHO2, PHO9).

Trigger: the NAS is restored from a backup that is older than the phone's pairing. Nobody has revoked the phone, but it
deletes its stored tree and its pinned files, and then lists nothing offline. --control takes the backup after the
pairing.
Cause (inferred): `RequestGuard.createChallenge` answers `invalid_token` for every page path that `lan.json` lacks,
although no revocation record exists. `deleteDataIfRevoked` in web/offline/revocation.js then clears the database.
"""
# Expected failure: the phone was never revoked, but

import contextlib
import shutil
import time

from household import Device, start_household, wait_for_convergence
from member_support import read_json
from phone_support import IS_CONTROL, Phone, enable_lan_listener, run_phone_case, write_files

TRIP = "/Devices/desktop/disk/trip"


def back_up_device(device: Device, path) -> None:
    device.kill_process()
    shutil.copytree(device.home, path)
    device.start_process()


def find_violation() -> str | None:
    with start_household("nas", "desktop") as (root, nas, desktop):
        write_files(root / "disk", {"trip/ticket.txt": "seat 12A"})
        desktop.add_volume(root / "disk")
        with contextlib.closing(Phone(root / "phone", nas, enable_lan_listener(nas))) as phone:
            if not IS_CONTROL:
                back_up_device(nas, root / "backup")
            wait_for_convergence(nas, desktop)
            phone.start_browser()
            phone.pair_with_device()
            if IS_CONTROL:
                back_up_device(nas, root / "backup")
            phone.pin_directory(TRIP)
            phone.wait_for_text("#readiness", "Ready for your trip")
            wait_for_convergence(nas, desktop)
            nas.kill_process()
            shutil.rmtree(nas.home)
            shutil.copytree(root / "backup", nas.home)
            nas.start_process()
            wait_for_convergence(nas, desktop)
            time.sleep(8)  # The page polls every 1.5 s.
            banner = phone.get_text("#banner")
            phone.proxy.set_connected(False)
            phone.restart_browser()
            try:
                read_json(phone, "list", path=TRIP)
            except RuntimeError:
                return (f"the phone was never revoked, but lists nothing offline and has {len(phone.read_file_keys())}"
                        f" stored files; expected its tree and 1 file. Its banner was {banner!r}")
            text = phone.read_text_preview(f"{TRIP}/ticket.txt")
            return None if text == "seat 12A" else f"the pinned file opens as {text!r}, expected 'seat 12A'"


run_phone_case(find_violation)
