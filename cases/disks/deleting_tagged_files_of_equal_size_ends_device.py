"""A device keeps running, and starts again, whatever is deleted on its disks (B2, B10, LIM4).

Trigger: 200,000 tagged files of one size, such as the frames of a time-lapse, are deleted on a small device with a heap
of 256 MB. It ends with OutOfMemoryError, and again after each start, because the records stay. The control's files
differ in size.

Cause (confirmed by thread dumps and the control): MatchRound.matchFilesOfSize loads every deleted annotated file of
that size as a Source, with its path and history, and ContentMatcher indexes them all in four maps. Nothing bounds that
or reserves it from ResourceBudget, and the first round after a start examines every member.
"""
# Expected failure: expected a running device

import time

from household import run_case, start_household
from limits_support import create_memory_directory, get_status, poll_until, write_file
from scale_support import IS_CONTROL, add_tags, count_heap_exhaustions, list_entries

FILE_COUNT = 200_000
FILES_PER_DIRECTORY = 500
OBSERVATION_S = 60


def find_violation():
    with create_memory_directory() as disk, start_household("small", heap_size="256m") as (_, small):

        def has_exited():
            return small.process.poll() is not None

        for index in range(FILE_COUNT):
            directory = disk / f"media/timelapse/day {index // FILES_PER_DIRECTORY}"
            if index % FILES_PER_DIRECTORY == 0:
                directory.mkdir(parents=True)
            write_file(directory / f"frame{index:06}.raw", 1_000 + (index if IS_CONTROL else 0), str(index).encode())
        small.add_volume(disk / "media")
        add_tags(small, [entry["id"] for entry in list_entries(small, "search", rule="ext:raw")], ["timelapse"])
        time.sleep(10)
        (disk / "media/timelapse").rename(disk / "trash")
        if not poll_until(has_exited, OBSERVATION_S):
            counts = get_status(small)["file_count"], small.call_api("GET", "missing", limit=1)["total_count"]
            return None if counts == (0, FILE_COUNT) else f"expected 0 files and {FILE_COUNT} missing, got {counts}"
        small.start_process()
        outcome = "ended again" if poll_until(has_exited, OBSERVATION_S) else "kept running"
        return (
            f"expected a running device, got an exit after the deletion; after a start it {outcome} "
            f"({count_heap_exhaustions(small)} times OutOfMemoryError)"
        )


run_case(find_violation)
