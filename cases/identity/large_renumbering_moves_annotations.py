"""Renumbering the files of a volume while the device is stopped keeps their IDs and annotations.

Trigger: more than 32,768 names get another file's inode between two scans. Cause: at Pass.MAX_REPLACEMENTS,
Pass.advance calls ReplacementResolver.resolveReplacements before the listing has shown where the other inodes went.
--control: 30,000 files.

Found by: the independent test of disks and annotations, on bf24f69.
"""

import random

from disk_support import IS_CONTROL, run_case, start_household

FILE_COUNT = 30_000 if IS_CONTROL else 50_000
NOTE_COUNT = 200


def list_ids_by_size(device):
    ids, query = {}, {}
    while True:
        page = device.call_api("GET", "list", path="/Devices/nas/photos", limit=10000, **query)
        ids.update({entry["size"]: entry["id"] for entry in page["entries"]})
        if not page["next_cursor"]:
            return ids
        query = {"cursor": page["next_cursor"]}


def find_violation():
    with start_household("nas") as (root, nas):
        directory, generator = root / "photos", random.Random(1)
        directory.mkdir()
        # Each sparse file has a unique size, which identifies it after the renumbering.
        sizes = range(1, FILE_COUNT + 1)
        for size in sizes:
            with open(directory / f"{size}.dat", "wb") as file:
                file.truncate(size)
        nas.add_volume(directory)
        expected_ids = list_ids_by_size(nas)
        annotated_sizes = generator.sample(sizes, NOTE_COUNT)
        nas.call_api(
            "POST",
            "edits",
            {"edits": [{"id": expected_ids[size], "set": {"note": str(size)}} for size in annotated_sizes]},
        )
        nas.wait_for_comparison()

        nas.stop_process()
        for size in sizes:
            (directory / f"{size}.dat").rename(directory / f"renaming-{size}")
        for number, size in enumerate(generator.sample(sizes, FILE_COUNT), 1):
            (directory / f"renaming-{size}").rename(directory / f"{number}.dat")
        nas.start_process()
        nas.wait_for_comparison()

        ids = list_ids_by_size(nas)
        changed_count = sum(ids[size] != expected_ids[size] for size in sizes)
        notes = {size: nas.call_api("GET", "stat", id=ids[size])["attributes"].get("note") for size in annotated_sizes}
        absent_count = sum(note != str(size) for size, note in notes.items())
        matches = nas.call_api("GET", "search", rule="note:* show:copies", limit=10000)["entries"]
        unrelated_count = sum(entry["size"] not in notes for entry in matches)
        if changed_count or absent_count or unrelated_count:
            return (
                f"{changed_count} of {FILE_COUNT} IDs changed; {absent_count} of {NOTE_COUNT} files lack their note; "
                f"{unrelated_count} unrelated files have one"
            )


run_case(find_violation)
