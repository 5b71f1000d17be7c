"""`hometree backup lost` lists the files of a retired device that no copy holds (BAK6).

Trigger: a laptop with 150,000 files is lost and retired, and the command runs on a device with 512 MB, where its heap
is 128 MB. The JVM ends with OutOfMemoryError and exit status 3, and has printed no file. With 500,000 files the same
happens on a NAS with 2 GiB, after 113 s. The control's laptop has 15,000 files.

Cause (inferred from the code): BackupCommand.listLostFiles collects every parsed entry in one ArrayNode before it
prints the first. LostFiles.findFiles also walks the whole volume again for each page of 2,000, so the time is
quadratic.
"""
# Expected failure: OutOfMemoryError

import time

from household import run_case, start_household, wait_until
from limits_support import create_memory_directory, get_status, write_file
from scale_support import IS_CONTROL

FILE_COUNT = 15_000 if IS_CONTROL else 150_000
FILES_PER_DIRECTORY = 100


def find_violation():
    with create_memory_directory() as disk, start_household("nas", "laptop") as (_, nas, laptop):
        for index in range(FILE_COUNT):
            directory = disk / f"home/Documents/project {index // FILES_PER_DIRECTORY}"
            if index % FILES_PER_DIRECTORY == 0:
                directory.mkdir(parents=True)
            write_file(directory / f"report {index}.pdf", size=index + 1)
        laptop.add_volume(disk / "home")
        if not wait_until(lambda: get_status(nas)["file_count"] == FILE_COUNT):
            raise RuntimeError("the NAS did not receive the laptop's files")
        laptop.kill_process()
        nas.run_cli("device", "retire", "laptop")
        nas.environment["HOMETREE_JAVA_OPTS"] = "-XX:MaxRAM=512m"
        start_s = time.monotonic()
        result = nas.run_cli("backup", "lost", check=False)
        listed_count = result.stdout.count("/Devices/laptop/home/Documents/")
        print(f"backup lost took {time.monotonic() - start_s:.0f} s")
        if result.returncode == 0 and listed_count == FILE_COUNT:
            return None
        return (
            f"expected backup lost to list {FILE_COUNT} files, got {listed_count} and exit status {result.returncode}: "
            + " ".join(result.stderr.split())[-200:]
        )


run_case(find_violation)
