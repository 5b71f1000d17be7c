"""A device keeps running, and starts again, however many entries are annotated elsewhere (B2, B10, LIM4).

Trigger: 70,000 directories of the NAS are tagged. On a device with 512 MB, whose default heap is 128 MB, one file from
which a tag was once removed is deleted, and its content returns under another name. That device ends with
OutOfMemoryError, and again after each start. In the control no tag was removed from the file.

Cause (inferred from the code, and confirmed by the control): DuplicateMembers.getRecordsByContent builds a map on the
heap of the digest or the sampled files of every annotated entry of the household, about 250 bytes for a file and 2 KB
for a directory. The first round after a start examines the same pair of files again.
"""
# Expected failure: expected a running device

import os
import time

from household import run_case, start_household, wait_for_convergence
from limits_support import create_memory_directory, poll_until, write_file
from scale_support import IS_CONTROL, add_tags, count_heap_exhaustions, list_entries, restart_device

DIRECTORY_COUNT = 70_000
FILES_PER_DIRECTORY = 8
CONTENT = b"letter" * 1_000
OBSERVATION_S = 30


def find_violation():
    with create_memory_directory() as disk, start_household("nas", "small") as (root, nas, small):

        def has_exited():
            return small.process.poll() is not None

        restart_device(small, "128m")
        (root / "docs").mkdir()
        write_file(root / "docs/letter.txt", content=CONTENT)
        small.add_volume(root / "docs")
        small.edit_entry("/Devices/small/docs/letter.txt", add_tags=["tax", "draft"])
        if not IS_CONTROL:
            small.edit_entry("/Devices/small/docs/letter.txt", remove_tags=["draft"])
        for index in range(DIRECTORY_COUNT):
            directory = f"{disk}/media/{index // 500}/album {index}"
            os.makedirs(directory)
            for number in range(FILES_PER_DIRECTORY):
                write_file(f"{directory}/track {index} {number}.dat", size=1 + (index * 8 + number) % 4_000)
        nas.add_volume(disk / "media")
        albums = list_entries(nas, "search", rule="name:album*")
        add_tags(nas, [entry["id"] for entry in albums], ["music"])
        nas.rescan_volumes()
        nas.call_api("POST", "sync/check")
        time.sleep(5)
        nas.kill_process()
        wait_for_convergence(small)
        (root / "docs/letter.txt").unlink()
        small.rescan_volumes()
        time.sleep(12)
        write_file(root / "docs/letter again.txt", content=CONTENT)
        if not poll_until(has_exited, OBSERVATION_S):
            small.stat_path("/Devices/small/docs/letter again.txt")
            return None
        small.start_process()
        outcome = "ended again" if poll_until(has_exited, OBSERVATION_S) else "kept running"
        return (
            f"expected a running device, got an exit after one file returned; after a start it {outcome} "
            f"({count_heap_exhaustions(small)} times OutOfMemoryError)"
        )


run_case(find_violation)
