"""About a minute after its first sync, a phone has stored the indexes that make offline reads fast (B9; phones.md).

Trigger: the household gets one new file a second while the page is open. A device that compares copies, as for hours
after a new disk is added, has the same effect. The page then stored no index, however long it stayed open, and did that
work only once it was offline, which shows as a growth of its storage. --control adds no file.
Cause: web/offline/index-writer.js needed the same manifest for 3 s before a batch, and every sync replaces the
manifest, even if it changes one row.
"""

import os
import time

from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_phone

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 410, 1000
ONLINE_S, OFFLINE_S = 60, 15
MAX_GROWTH = 1.3


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        for index in range(DIRECTORY_COUNT):
            (directory := root / f"disk/{index}").mkdir(parents=True)
            for _ in range(FILES_PER_DIRECTORY):
                os.mknod(f"{directory}/{os.urandom(6).hex()}.txt")
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            def get_stored_megabytes() -> float:
                return phone.run_script("return (await navigator.storage.estimate()).usage") / 1e6

            for index in range(ONLINE_S):
                if not IS_CONTROL:
                    (root / f"disk/photo-{index}.jpg").write_text("photo")
                time.sleep(1)
            phone.disconnect_network()
            online_megabytes = get_stored_megabytes()
            time.sleep(OFFLINE_S)
            offline_megabytes = get_stored_megabytes()
            print(f"stored {online_megabytes:.1f} MB online and {offline_megabytes:.1f} MB offline")
            if offline_megabytes > online_megabytes * MAX_GROWTH:
                return (f"{ONLINE_S} s after its first sync, the phone stored {online_megabytes:.0f} MB; expected the"
                        f" {offline_megabytes:.0f} MB that it has with its indexes, which it wrote only offline")
            return None


run_phone_case(find_violation)
