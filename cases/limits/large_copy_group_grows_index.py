"""Docs/architecture.md: the index takes about 70 bytes per file, and compaction bounds what replaced data adds.

A volume has 20,000 identical small files, such as LICENSE or desktop.ini. 400 of them are deleted, one at a time.
In the control the files are identical in pairs. Cause: GroupLinks.encodeLink stores the group's copy count in every
member, so GroupWriter.writeGroup appends 16 bytes per member to the append-only RowLog whenever one file joins or
leaves. Only a compaction drops that log, and Compactor.tick counts replaced rows, not the log's size.

Found by: the independent test of the design, on bf24f69.
"""

# Expected failure: files grew index/ from

import sys

from household import run_case, start_household, wait_until


FILE_COUNT = 20_000
DELETION_COUNT = 400
GROUP_SIZE = 2 if "--control" in sys.argv else FILE_COUNT
MAX_GROWTH_BYTES = 40_000_000


def measure_index_bytes(device):
    return sum(path.stat().st_size for path in (device.home / "index").iterdir())


def get_status(device):
    return device.call_api("GET", "status")


def find_violation():
    with start_household("nas") as (root, nas):
        paths = [root / f"files/{index // 100}/{index}/LICENSE" for index in range(FILE_COUNT)]
        for index, path in enumerate(paths):
            path.parent.mkdir(parents=True)
            path.write_text(f"license {index // GROUP_SIZE:05}")
        nas.add_volume(root / "files")
        if not wait_until(lambda: not get_status(nas)["comparing"], 180):
            raise RuntimeError("the comparison of copies did not finish within 180 s")
        initial_bytes = measure_index_bytes(nas)
        for deleted_count, path in enumerate(paths[:DELETION_COUNT], 1):
            path.unlink()
            if not wait_until(lambda: get_status(nas)["file_count"] == FILE_COUNT - deleted_count):
                raise RuntimeError(f"the deletion of {path} was not recorded within 60 s")
        growth_bytes = measure_index_bytes(nas) - initial_bytes
        if growth_bytes > MAX_GROWTH_BYTES and not wait_until(
            lambda: measure_index_bytes(nas) - initial_bytes <= MAX_GROWTH_BYTES, 20
        ):
            return (
                f"{DELETION_COUNT} deletions among {FILE_COUNT} files grew "
                f"index/ from {initial_bytes} to {measure_index_bytes(nas)} bytes"
            )


run_case(find_violation)
