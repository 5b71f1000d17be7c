"""Renumbering the files of a volume while the device is stopped keeps their IDs, however many they are.

Cause: beyond MAX_PENDING_REPLACEMENTS, one for each 2 KiB of heap, ReplacementResolver settled the names before the
listing had shown where the other inodes went, and took recent files for temporary ones.
--control: a heap of 512 MB.
Found by: the developer of the scanner, by reading the code.
"""

import random

from disk_support import IS_CONTROL, run_case, start_household

FILE_COUNT = 80_000
SAMPLE_SIZE = 200


def find_violation():
    with start_household("nas", heap_size="512m" if IS_CONTROL else "120m") as (root, nas):
        directory = root / "photos"
        directory.mkdir()
        for number in range(FILE_COUNT):
            with open(directory / f"{number}.dat", "wb") as file:
                file.truncate(number + 1)
        nas.add_volume(directory)
        expected_ids = [nas.get_id(f"/Devices/nas/photos/{number}.dat") for number in range(SAMPLE_SIZE)]
        nas.stop_process()
        new_numbers = random.Random(1).sample(range(FILE_COUNT), FILE_COUNT)
        for number in range(FILE_COUNT):
            (directory / f"{number}.dat").rename(directory / f"renaming-{number}")
        for number, new_number in enumerate(new_numbers):
            (directory / f"renaming-{number}").rename(directory / f"{new_number}.dat")
        nas.start_process()
        nas.rescan_volumes()
        ids = [nas.get_id(f"/Devices/nas/photos/{number}.dat") for number in new_numbers[:SAMPLE_SIZE]]
        if changed_count := sum(actual != expected for actual, expected in zip(ids, expected_ids)):
            return f"{changed_count} of {SAMPLE_SIZE} sampled IDs changed"


run_case(find_violation)
