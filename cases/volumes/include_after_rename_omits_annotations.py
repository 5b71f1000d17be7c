"""`volume include` returns a renamed directory without any of its annotations if its inodes have changed.

Promise: "`volume include` with its old or present path brings it back with its annotations" (docs/volumes.md, VOL9).
Trigger: an excluded directory is renamed, and its files get new inode numbers. Here the volume is copied to a new disk
with `cp -a`; on exFAT, any new mount does it. Either change alone keeps the annotations, and the exclusion itself
follows both.
Cause: the included entries get new IDs, and an excluded entry passed its annotations only to a candidate at its
recorded path, which is the one before the rename.
--control does not rename the directory.
"""

import shutil
import time

from household import wait_until
from network_support import run_command
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import write_files

VOLUME = "/Devices/laptop/documents"
FILES = ["diary.txt", "tax/2025.txt"]


def find_violation():
    with Household() as household:
        documents = household.root / "documents"
        write_files(documents, "letter.txt", *(f"Private/{path}" for path in FILES))
        laptop = household.add_device("laptop")
        laptop.add_volume(documents)
        for path in FILES:
            laptop.edit_entry(f"{VOLUME}/Private/{path}", set={"note": path})
        time.sleep(3)  # The owner hashes annotated files in the background.
        laptop.rescan_volumes()
        laptop.run_cli("volume", "exclude", f"{VOLUME}/Private")
        name = "Private" if IS_CONTROL else "Personal"
        (documents / "Private").rename(documents / name)
        laptop.rescan_volumes()
        laptop.stop_process()
        old_disk = documents.rename(household.root / "old-disk")
        run_command("cp", "-a", old_disk, documents)
        shutil.rmtree(old_disk)
        laptop.start_process()
        laptop.wait_until_ready()
        laptop.rescan_volumes()
        laptop.run_cli("volume", "include", f"{VOLUME}/{name}")

        def read_notes():
            laptop.rescan_volumes()
            return [laptop.get_note(f"{VOLUME}/{name}/{path}") for path in FILES]

        if not wait_until(lambda: read_notes() == FILES, 20):
            missing = [entry["last_path"] for entry in laptop.list_entries("missing")]
            return f"20 s after volume include, expected the notes {FILES}, got {read_notes()}; missing: {missing}"


run_case(find_violation)
