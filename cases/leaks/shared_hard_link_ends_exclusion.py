"""An excluded directory's files stay excluded in a new directory, although one of them has a shared hard link (VOL9).

Trigger: while the device is stopped, the files move into a new directory and the excluded one is deleted.
Cause: one sampled file with a listed inode made the whole directory count as a shared copy. --control has no link.
"""

import os

from disk_support import IS_CONTROL, run_case, start_household, write_file


def find_violation() -> str | None:
    with start_household("laptop") as (root, laptop):
        documents = root / "documents"
        for name in "a.txt", "b.txt", "c.txt":
            write_file(documents / "Private" / name)
        if not IS_CONTROL:
            os.link(documents / "Private/a.txt", documents / "link.dat")
        laptop.add_volume(documents)
        laptop.run_cli("volume", "exclude", "/Devices/laptop/documents/Private")
        laptop.stop_process()
        (documents / "New").mkdir()
        for path in list((documents / "Private").iterdir()):
            path.rename(documents / "New" / path.name)
        (documents / "Private").rmdir()
        laptop.start_process()
        laptop.rescan_volumes()
        if paths := laptop.search_paths("ext:txt show:copies"):
            return f"expected no excluded file; got {paths}"
    return None


run_case(find_violation)
