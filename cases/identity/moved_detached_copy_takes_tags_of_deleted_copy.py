"""After `detach` each value stays on its side, and no scanner reconnects the two copies.

Trigger: between two scans, one of two detached copies is deleted and the other moves to another volume.
Cause: both deleted entries match the target, and `Matches.drainEdges` checked both edges against one snapshot.
--control omits the deletion. Only then does the disk tell which copy has moved.
Found by: the review of the fixes for moves.
"""

import shutil

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_until

# A round of matching can start between the two deletions of one pair, but not of every pair.
PAIR_COUNT = 8
COPY_NAMES = ["deleted", "moved"]


def find_violation():
    with start_household("nas") as (root, nas):

        def get_path(volume, index, directory):
            return f"/Devices/nas/{volume}/{index}/{directory}/{index}.bin"

        def get_tags(volume, index, directory):
            return sorted(nas.stat_path(get_path(volume, index, directory))["tags"])

        indexes = range(PAIR_COUNT)
        copies = [(index, name) for index in indexes for name in COPY_NAMES]
        for index in indexes:
            write_file(root / f"source/{index}/original/{index}.bin", 5000 + index)
        for index, name in copies:
            shutil.copytree(root / f"source/{index}/original", root / f"source/{index}/{name}")
        nas.add_volume(root / "source")
        nas.add_volume(root / "target")
        for index in indexes:
            nas.edit_entry(get_path("source", index, "original"), add_tags=["shared"])
            (root / f"source/{index}/original/{index}.bin").unlink()
        nas.wait_for_comparison()
        require(
            wait_until(lambda: all(get_tags("source", *copy) == ["shared"] for copy in copies)),
            "the copies did not get the tag of their deleted original within 60 s",
        )
        for index in indexes:
            nas.call_api("POST", "component/detach", {"id": nas.get_id(get_path("source", index, "moved"))})
        for index, name in copies:
            nas.edit_entry(get_path("source", index, name), add_tags=[name])
        nas.wait_for_comparison()
        expected_tags = [get_tags("source", index, "moved") for index in indexes]
        require(all("deleted" not in tags for tags in expected_tags), f"detach left the tags {expected_tags}")

        nas.stop_process()
        for index in indexes:
            if not IS_CONTROL:
                (root / f"source/{index}/deleted/{index}.bin").unlink()
            shutil.copytree(root / f"source/{index}/moved", root / f"target/{index}/archive")
            shutil.rmtree(root / f"source/{index}/moved")
        nas.start_process()
        nas.wait_for_comparison()
        if IS_CONTROL:
            wait_until(lambda: all(get_tags("target", index, "archive") for index in indexes))
        nas.rescan_volumes()
        nas.wait_for_comparison()
        actual_tags = [get_tags("target", index, "archive") for index in indexes]
        if merged_count := sum(set(COPY_NAMES) <= set(tags) for tags in actual_tags):
            return f"in {merged_count} of {PAIR_COUNT} pairs the moved file has the tags of both detached copies"
        if IS_CONTROL and actual_tags != expected_tags:
            return f"the moved files have the tags {actual_tags}, expected {expected_tags}"


run_case(find_violation)
