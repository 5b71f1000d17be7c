"""`hometree get` copies a directory of any size that the household has (B10, CLI1, CLI2).

Trigger: `get` of 120,000 files in 1,200 directories with a heap of 128 MB, the default on a device with 512 MB. With
the NAS's 512 MB of heap the same happens for the folder of all photos. The JVM ends with OutOfMemoryError before it has
written a file, and with exit status 3, which means "content unavailable". The refusal of a large archive names this
command as the remedy. The control copies 12,000 of the files.

Cause (inferred from the code and the heap size at which it fails): GetCommand.planDownloads keeps the parsed JSON
entry, the tree path and two target paths of every file until the end, which takes over 1 KB for each.
"""
# Expected failure: OutOfMemoryError

import os

from household import run_case, start_household
from limits_support import create_memory_directory, write_file
from scale_support import IS_CONTROL

GROUP_COUNT = 10
DIRECTORIES_PER_GROUP = 120
FILES_PER_DIRECTORY = 100


def find_violation():
    with create_memory_directory() as disk, start_household("nas") as (_, nas):
        for group in range(GROUP_COUNT):
            for index in range(DIRECTORIES_PER_GROUP):
                directory = disk / f"media/library/{2010 + group}/event {index}"
                directory.mkdir(parents=True)
                for number in range(FILES_PER_DIRECTORY):
                    write_file(directory / f"document {number}.txt")
        nas.add_volume(disk / "media")
        expected_count = (1 if IS_CONTROL else GROUP_COUNT) * DIRECTORIES_PER_GROUP * FILES_PER_DIRECTORY
        nas.environment["HOMETREE_JAVA_OPTS"] = "-XX:MaxRAM=512m"
        path = "/Devices/nas/media/library" + ("/2010" if IS_CONTROL else "")
        result = nas.run_cli("get", path, disk / "output", check=False)
        copied_count = sum(len(names) for _, _, names in os.walk(disk / "output"))
        if result.returncode == 0 and copied_count == expected_count:
            return None
        return (
            f"expected get to copy {expected_count} files, got {copied_count} and exit status {result.returncode}: "
            + " ".join(result.stderr.split())[-200:]
        )


run_case(find_violation)
