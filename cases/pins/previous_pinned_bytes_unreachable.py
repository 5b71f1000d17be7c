"""A changed pinned file's old bytes stay readable by revision until the new ones arrive, and `history` lists the
revisions.

A disk entry keeps 4 earlier revisions, whatever is pinned. After 5 saves whose metadata arrives through a third
device, `history` omits the pinned revision, and neither `pin` nor the refusal names it. FileOpener.findRevision
then accepts only the content version in the cache file's name, so even the revision that `stat` showed at pin time
gets 409 if a rename had made it. --control saves once.

Found by: the independent test of clients and connectors, on bf24f69.
"""

# Expected failure: no revision that a command names reads the pinned bytes: statuses=

import re

from client_support import IS_CONTROL, stop_device, wait_for_ready_pins
from household import run_case, start_household, wait_for_convergence

FILE_PATH = "/Devices/nas/documents/itinerary.txt"


def find_violation():
    with start_household("nas", "desktop", "laptop") as (root, nas, desktop, laptop):
        volume = root / "documents"
        volume.mkdir()
        (volume / "draft.txt").write_text("first draft")
        nas.add_volume(volume)
        (volume / "draft.txt").write_text("pinned bytes")
        nas.rescan_volumes()
        nas.run_cli("cat", "/Devices/nas/documents/draft.txt")
        (volume / "draft.txt").rename(volume / "itinerary.txt")
        nas.rescan_volumes()
        wait_for_convergence(nas, desktop, laptop)
        laptop.run_cli("pin", "/Devices/nas/documents")
        wait_for_ready_pins(laptop)
        pinned_revision = laptop.stat_path(FILE_PATH)["revision"]

        laptop.call_api("POST", "sync/pause")
        for index in range(1 if IS_CONTROL else 5):
            (volume / "itinerary.txt").write_text(f"save {index}")
            nas.rescan_volumes()
        wait_for_convergence(nas, desktop)
        stop_device(nas)
        laptop.call_api("POST", "sync/resume")
        wait_for_convergence(desktop, laptop)

        outputs = [
            laptop.run_cli(*arguments, "--json", check=False)
            for arguments in (("history", FILE_PATH), ("stat", FILE_PATH), ("cat", FILE_PATH), ("pin",))
        ]
        revisions = {
            pinned_revision,
            *re.findall(r"[0-9a-f]{16}-\d+", "".join(output.stdout + output.stderr for output in outputs)),
        }
        responses = [
            laptop.send_request("GET", "content", path=FILE_PATH, revision=revision) for revision in sorted(revisions)
        ]
        if (200, b"pinned bytes") not in responses:
            pinned_file_count = len(list((laptop.home / "cache/files-1").glob("*.pinned")))
            return (
                f"no revision that a command names reads the pinned bytes: "
                f"statuses={[status for status, _ in responses]}, pinned_file_count={pinned_file_count}"
            )


run_case(find_violation)
