"""Every phone deletes the pinned bytes of a directory that is no longer shared (docs/volumes.md; VOL9).

Trigger: a phone has pinned a directory, and its storage then becomes too full for its tree, so it works only online.
The directory is excluded. The connected page no longer lists it, but keeps its files and still serves them.
--control leaves the storage its room.
Cause (inferred): `updatePins` in web/offline/background.js returns without a manifest, so `deleteExcludedFiles`, which
needs no tree, is never called.
"""
# Expected failure: 45 s after listing the exclusion, the phone reads 'secret' from its storage; expected no such file

import os

from household import start_household, wait_until
from member_support import read_json
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

VOLUME = "/Devices/nas/disk"
READ_SCRIPT = """
const response = await fetch(`v1/content?${new URLSearchParams(arguments[0])}`);
return response.ok ? response.text() : null;
"""


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"private/salary.txt": "secret", "trip/video.bin": os.urandom(15_000_000)})
        nas.add_volume(root / "disk")
        query = {key: nas.stat_path(f"{VOLUME}/private/salary.txt")[key] for key in ("id", "revision")}
        with start_phone(root, nas) as phone:
            for name in "private", "trip":
                phone.pin_directory(f"{VOLUME}/{name}")
                phone.wait_for_text("#readiness", "Ready for your trip")
            phone.restart_with_quota(100_000_000 if IS_CONTROL else 10_000_000)
            nas.run_cli("volume", "exclude", f"{VOLUME}/private")
            require_condition(lambda: read_json(phone, "list", path=VOLUME)["total_count"] == 1, "the new listing")
            if not wait_until(lambda: phone.run_script(READ_SCRIPT, query) is None, 45):
                return (f"45 s after listing the exclusion, the phone reads {phone.run_script(READ_SCRIPT, query)!r}"
                        " from its storage; expected no such file")
            return None


run_phone_case(find_violation)
