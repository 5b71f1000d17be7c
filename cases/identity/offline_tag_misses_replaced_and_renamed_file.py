"""A3 and IDN2: an annotation follows a file whose path is filled again within 10 s, whenever the annotation arrives.

A laptop that is offline gives a file its first tag. Meanwhile a program on the NAS saves that file by deleting it and
writing it again, with a scan in between, and the file is later renamed. After the sync the file has no tag, which stays
listed as missing. --control omits the rename.

Cause: PathMatcher runs only once the deleted entry is annotated, and then looks for the entry that has the path now.
Five further saves of the new file, or its move to another volume, have the same result.
"""

from core_support import IS_CONTROL, create_volume, pause_sync
from household import run_case, start_household, wait_for_convergence, wait_until

FINAL_NAME = "report.txt" if IS_CONTROL else "final report.txt"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        create_volume(nas, root / "docs", ["report.txt"])
        wait_for_convergence(nas, laptop)

        with pause_sync(laptop, nas):
            laptop.edit_entry("/Devices/nas/docs/report.txt", add_tags=["tax"])
            (root / "docs" / "report.txt").unlink()
            nas.rescan_volumes()
            (root / "docs" / "report.txt").write_text("the second version")
            nas.rescan_volumes()
            (root / "docs" / "report.txt").rename(root / "docs" / FINAL_NAME)
            nas.rescan_volumes()

        if not wait_until(lambda: nas.stat_path(f"/Devices/nas/docs/{FINAL_NAME}")["tags"], 60 if IS_CONTROL else 15):
            paths = [entry["last_path"] for entry in nas.call_api("GET", "missing")["entries"]]
            return f"the saved file has no tag after its rename; missing lists {paths}"


run_case(find_violation)
