"""`hometree put` collects a directory of any size.

Trigger: `put` of 12,000 files with paths of 2 KB, with a heap of 24 MB. Long paths stand for the 200,000 files that
would fill the 128 MB of a small device. The destination is refused, which happens only once all files are collected.

Cause: LocalSources kept every file on the heap.
"""

from household import run_case, start_household
from limits_support import create_memory_directory, write_file

FILE_COUNT = 12_000


def find_violation():
    with create_memory_directory() as disk, start_household("nas") as (_, nas):
        directory = disk.joinpath("trip", *["d" * 240] * 8)
        directory.mkdir(parents=True)
        for index in range(FILE_COUNT):
            write_file(directory / f"{index}.txt")
        (directory.parent / "last").symlink_to("trip")
        nas.environment["HOMETREE_JAVA_OPTS"] = "-Xmx24m"
        errors = nas.run_cli("put", disk / "trip", "/Devices/nas/absent", check=False).stderr
        if "last: it is a symbolic link" in errors and "/Devices/nas/absent" in errors:
            return None
        return f"expected a notice of the last entry and a refusal of the destination, got {errors[-200:]}"


run_case(find_violation)
