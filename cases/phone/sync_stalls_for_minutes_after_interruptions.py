"""An interrupted sync resumes, and the phone has the tree within 60 s of a working network (PHO2, P4).

Trigger: a slow link resets seven times during one sync, and then its connections die silently, as when a phone leaves
a weak Wi-Fi for another network. New connections work at once, but the page stays "Updating" for minutes.
--control omits the resets.
Cause (inferred): `stageSnapshot` in web/offline/tree-sync.js doubles the idle timeout, up to 300 s, after any failure,
not only after a timeout. With that timeout set, `startDownload` in web/offline/download.js ignores a failed status.
"""
# Expected failure: 65 s after the network returned
# Attempts: 8

import os
import time

from household import start_household, wait_until
from member_support import PAGE_SCRIPT
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

FILE_COUNT = 6000
COUNT_SCRIPT = PAGE_SCRIPT + """
const { entries } = await modules["core/api.js"].getJson("list", { path: "/Devices/nas/disk" });
return entries.length;
"""


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"old.txt": "old"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.open_view("pins")
            phone.disconnect_network()
            write_files(root / "disk", {f"new/{os.urandom(100).hex()}.txt": "" for _ in range(FILE_COUNT)})
            nas.rescan_volumes()
            phone.proxy.bytes_per_second = 40_000
            phone.connect_network()
            for _ in range(0 if IS_CONTROL else 7):
                time.sleep(4)
                phone.proxy.set_connected(False)
                phone.proxy.set_connected(True)
            time.sleep(4)
            phone.proxy.stall_connections()
            phone.proxy.bytes_per_second = None
            if not wait_until(lambda: phone.run_script(COUNT_SCRIPT) == 2, 65):
                return (f"65 s after the network returned, the page says {phone.get_text('#sync-state')!r} and lacks"
                        " the new directory; expected it within 60 s")
            return None


run_phone_case(find_violation)
