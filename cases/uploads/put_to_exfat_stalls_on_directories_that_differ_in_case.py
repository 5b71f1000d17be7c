"""`put` of the directories "Trip" and "trip" to an exFAT volume blocks all uploads for 50 s and exits with 3.

Promise (docs/uploads.md, UPL1, UPL5, TRE2): paths ignore case, `put` stores each file, and 503 `owner_unreachable`
means that the host is unreachable or its drive is detached.

Trigger: the managed volume's file system ignores case, and two uploads spell a new directory differently.
`versions restore` into a directory whose case has changed stalls in the same way. `--control` uses "Trip" and "Work".

Cause (inferred): the file is renamed into the existing directory under the request's spelling. Recorder.recordChanges
then waits for a record at that exact path, which never appears, while it holds the volume's lock.
"""
# Expected failure: expected put to store 8 small files

import time

from network_support import IS_CONTROL, run_case
from phone_support import write_files
from uploads_support import VOLUME, list_disk_files, mount_exfat_image, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture, mount_exfat_image(fixture))
    for attempt in range(3):
        source = fixture.root / f"photos{attempt}"
        directories = ["Trip", "Work" if IS_CONTROL else "trip"]
        names = [f"{directories[index % 2]}/{index}.jpg" for index in range(8)]
        write_files(source, {name: name for name in names})
        start_s = time.monotonic()
        result = nas.run_cli("put", source, VOLUME, check=False)
        duration_s = time.monotonic() - start_s
        if result.returncode or duration_s > 30 or len(list_disk_files(root / source.name)) != len(names):
            return (
                f"expected put to store {len(names)} small files; "
                f"it exited with status {result.returncode} after {duration_s:.0f} s: {result.stderr.strip()}"
            )


run_case(find_violation)
