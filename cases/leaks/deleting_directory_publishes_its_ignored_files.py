"""An ignored file is not shared (VOL7, VOL8). Names that have synced stay in every member's store.

Trigger: `rm -r` of a directory with a `.hometreeignore`, which rm happens to delete before the files that it names.
Cause (inferred): the removal of an ignore file takes effect in the next pass, which indexes and replicates what rm has
not reached yet. The deletion must last about a second.
--control has the rule in the volume's root, which stays.
"""
# Expected failure: expected no ignored file on another device

import os
import subprocess

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import wait_for_comparisons

DIRECTORY_COUNT = 20
FILES_PER_DIRECTORY = 5000


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        project = root / "documents/Project"
        write_file(root / "documents/letter.txt")
        write_file(project / "plan.txt")
        (project.parent if IS_CONTROL else project).joinpath(".hometreeignore").write_text("Private*/\n")
        # rm follows the order of the listing, so only the directories at its end get files.
        for index in range(50 * DIRECTORY_COUNT):
            (project / f"Private{index}").mkdir()
        names = [name for name in os.listdir(project) if name.startswith("Private")]
        for name in names[:-DIRECTORY_COUNT]:
            (project / name).rmdir()
        for name in names[-DIRECTORY_COUNT:]:
            for index in range(FILES_PER_DIRECTORY):
                (project / name / f"diary{index}.secret").write_text("private")
        laptop.add_volume(project.parent)
        wait_for_comparisons(nas, laptop)
        require(not nas.search_paths("ext:secret show:copies"), "the ignore file has no effect")
        listed_paths = set()
        with subprocess.Popen(["rm", "-r", project]) as removal:
            while removal.poll() is None:
                listed_paths.update(nas.search_paths("ext:secret show:copies"))
        listed_paths.update(nas.search_paths("ext:secret show:copies"))
        wait_for_comparisons(nas, laptop)
        if listed_paths:
            return f"expected no ignored file on another device; it listed {len(listed_paths)} of them"
        if (names := set(nas.list_names("/Devices/laptop/documents")) - {".hometreeignore"}) != {"letter.txt"}:
            return f"expected only letter.txt after the deletion; got {sorted(names)}"


run_case(find_violation)
