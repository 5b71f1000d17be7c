"""A copy that the tree lists beside an excluded directory stays shared (docs/volumes.md#stop-sharing-a-directory).

Trigger: the excluded directory is deleted. One shared copy is then renamed, and the files of another are moved into a
new directory.
Cause: the sample of the deleted directory matched them, and only a directory at a recorded path counted as listed.
--control keeps the excluded directory.
"""

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import run_shell

VOLUME = "/Devices/laptop/documents"


def find_violation():
    with start_household("laptop") as (root, laptop):
        documents = root / "documents"
        write_file(documents / "Private/report.txt")
        run_shell("cp -a Private First; cp -a Private Second", documents)
        laptop.add_volume(documents)
        laptop.run_cli("volume", "exclude", f"{VOLUME}/Private")
        if not IS_CONTROL:
            run_shell("rm -r Private", documents)
        laptop.rescan_volumes()
        require(laptop.list_names(VOLUME) == ["First", "Second"], "the copies are not listed")
        laptop.stop_process()
        run_shell("mv First Renamed; mkdir Sorted; mv Second/report.txt Sorted", documents)
        laptop.start_process()
        laptop.rescan_volumes()
        expected = [f"{VOLUME}/Renamed/report.txt", f"{VOLUME}/Sorted/report.txt"]
        if (paths := laptop.search_paths("ext:txt show:copies")) != expected:
            return f"expected {expected}; got {paths}"


run_case(find_violation)
