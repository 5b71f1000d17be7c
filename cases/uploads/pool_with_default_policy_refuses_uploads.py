"""On a mergerfs pool with the default options, uploads into a new directory get 507 although the disks have space.

Promise (docs/uploads.md#refusals, UPL5; docs/scanning.md names pools as volumes): 507 `storage_failure` means a full
disk.

Trigger: the managed volume's root exists on two disks of a pool, and the disk of `.hometree` is the fuller one. The
pool then creates new directories on the other disk. `--control` mounts the pool with `category.create=mfs`.

Cause (inferred): ChangeGroup renames each file from .hometree/staging into its directory. A policy that preserves
paths, as the default `epmfs`, answers EXDEV if the two are on different disks, and there is no fallback.
"""
# Expected failure: expected put of 20 MiB into a pool of 1 GiB to succeed

import os
import subprocess

from network_support import IS_CONTROL, run_case, run_command
from phone_support import write_files
from uploads_support import VOLUME, start_nas


def find_violation(fixture):
    disks = [fixture.create_file_system(name, size_bytes=512 << 20) for name in ("first", "second")]
    root = fixture.root / "store"
    branches = ":".join(str(disk.mount_point) for disk in disks)
    root.mkdir()
    options = "minfreespace=1M" + (",category.create=mfs" if IS_CONTROL else "")
    run_command("mount", "-t", "fuse.mergerfs", "-o", options, branches, root)
    fixture.callback(subprocess.run, ["umount", "--lazy", root])
    nas, _ = start_nas(fixture)
    for year in ("2019", "2020", "2021"):
        write_files(fixture.root / year, {"video.mov": os.urandom(20 << 20)})
        result = nas.run_cli("put", fixture.root / year / "video.mov", f"{VOLUME}/{year}", check=False)
        if result.returncode:
            return f"expected put of 20 MiB into a pool of 1 GiB to succeed; got: {result.stderr.strip()}"


run_case(find_violation)
