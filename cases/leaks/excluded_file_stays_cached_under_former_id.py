"""Other devices keep the bytes of an excluded file if it came from another volume after they had read it.

Promise: after `volume exclude`, "Every device and phone deletes its cached and pinned bytes and thumbnails when it
next syncs. It also drops those of all files deleted earlier" (docs/volumes.md, VOL9).
Trigger: the NAS reads a tagged file of the volume "downloads". The laptop moves it to documents/Private, and later
stops sharing that directory.
Cause (inferred from the code): the cache entry has the file's former ID. ExcludedContentEvictor.isWithdrawn tests only
that ID, which is not below the excluded directory, and whose tombstone keeps its parent because it is annotated. It
does not follow the ID to the other members of its component.
--control creates the file in documents/Private.
"""
# Expected failure: expected no copy on the NAS

import os

from disk_support import move_across_volumes
from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import write_files

DEVICE = "/Devices/laptop"
FINAL_PATH = "documents/Private/diagnosis.txt"


def list_files_with(directory, content):
    paths = []
    for path in directory.rglob("*"):
        try:
            if content in path.read_bytes():
                paths.append(str(path.relative_to(directory)))
        except OSError:
            continue
    return paths


def find_violation():
    with Household() as household:
        root = household.root
        write_files(root, "downloads/other.txt", "documents/Private/other.txt")
        first_path, content = FINAL_PATH if IS_CONTROL else "downloads/diagnosis.txt", os.urandom(2000)
        (root / first_path).write_bytes(content)
        laptop, nas = household.add_devices("laptop", "nas")
        laptop.add_volume(root / "downloads")
        laptop.add_volume(root / "documents")
        laptop.edit_entry(f"{DEVICE}/{first_path}", add_tags=["health"])
        wait_for_convergence(laptop, nas)
        nas.send_request("GET", "content", path=f"{DEVICE}/{first_path}")
        if not wait_until(lambda: list_files_with(nas.home, content), 10):
            raise RuntimeError("the NAS did not cache the file")
        if not IS_CONTROL:
            move_across_volumes(root / first_path, root / FINAL_PATH)
        if not wait_until(lambda: (laptop.find_entry(f"{DEVICE}/{FINAL_PATH}") or {}).get("tags"), 30):
            raise RuntimeError("the tag did not follow the move")
        laptop.run_cli("volume", "exclude", f"{DEVICE}/documents/Private")
        wait_for_convergence(laptop, nas)
        if not wait_until(lambda: not list_files_with(nas.home, content), 15):
            return f"15 s after the exclusion, expected no copy on the NAS, got {list_files_with(nas.home, content)}"


run_case(find_violation)
