"""A3 and IDN2: an annotation follows a moved directory, and the annotation, the deletion and the new entry may arrive
in any order and at any time.

A directory that is linked into an album is moved from the NAS to a laptop that is offline, with its names and mtimes.
The laptop scans it, and its two files are then saved once. After the sync the album is empty, and the link stays listed
as missing. With --control the laptop syncs before the saves.

Cause: DirectoryMatcher compares the sample only with the present names and sizes below a candidate, although the
histories of its files still hold those with which they arrived.
"""

import shutil

from core_support import IS_CONTROL, link_files, list_names, pause_sync
from household import run_case, start_household, wait_for_convergence, wait_until


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        source, target = root / "shared" / "thesis", root / "docs" / "thesis"
        source.mkdir(parents=True)
        for name in ("text.tex", "references.bib"):
            (source / name).write_text(name)
        nas.add_volume(root / "shared")
        laptop.add_volume(root / "docs")
        nas.call_api("PUT", "folders", {"rule": ""}, path="/Projects")
        link_files(nas, "/Projects", nas.stat_path("/Devices/nas/shared/thesis")["id"])
        wait_for_convergence(nas, laptop)

        with pause_sync(laptop, nas):
            shutil.copytree(source, target)
            shutil.rmtree(source)
            nas.rescan_volumes()
            laptop.rescan_volumes()
            if IS_CONTROL:
                laptop.call_api("POST", "sync/resume")
                wait_for_convergence(nas, laptop)
                wait_until(lambda: list_names(laptop, "/Projects"))
            for path in target.iterdir():
                path.write_text(f"the second version of {path.name}")
            laptop.rescan_volumes()

        if not wait_until(lambda: list_names(laptop, "/Projects"), 15):
            paths = [entry["last_path"] for entry in laptop.call_api("GET", "missing")["entries"]]
            return f"the album lacks the moved directory; missing lists {paths}"


run_case(find_violation)
