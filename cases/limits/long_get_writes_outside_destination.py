"""A `get` whose plan continues in a temporary file writes every file to its destination (CLI1).

Trigger: the destination is a symbolic link to a directory whose name is not UTF-8, and the plan exceeds its share of
the heap. The later files went to a new directory beside the destination, or were refused. The
control's heap holds the whole plan.

Cause: the temporary file stored each absolute target as a string, which replaces the undecodable bytes.
"""

import os

from household import run_case, start_household
from limits_support import create_memory_directory, write_file
from scale_support import IS_CONTROL

DIRECTORY_COUNT = 30
FILES_PER_DIRECTORY = 50
LONG_NAME = "n" * 240


def find_violation() -> str | None:
    with create_memory_directory() as disk, start_household("nas") as (_, nas):
        for index in range(DIRECTORY_COUNT):
            directory = disk / "media" / LONG_NAME / LONG_NAME / str(index)
            directory.mkdir(parents=True)
            for number in range(FILES_PER_DIRECTORY):
                write_file(directory / f"{number} {LONG_NAME}")
        nas.add_volume(disk / "media")
        destination = disk / os.fsdecode(b"caf\xe9")
        destination.mkdir()
        (disk / "link").symlink_to(destination)
        nas.environment["HOMETREE_JAVA_OPTS"] = "-Xmx256m" if IS_CONTROL else "-Xmx24m"
        result = nas.run_cli("get", "/Devices/nas/media", disk / "link", check=False)
        expected_count = DIRECTORY_COUNT * FILES_PER_DIRECTORY
        copied_count = sum(len(names) for _, _, names in os.walk(destination))
        if result.returncode == 0 and copied_count == expected_count:
            return None
        return (
            f"expected {expected_count} files in the destination, got {copied_count} and exit status "
            f"{result.returncode}, beside {os.listdir(os.fsencode(disk))}: {result.stderr[-200:]}"
        )


run_case(find_violation)
