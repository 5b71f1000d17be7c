"""The device applies a phone's edit once, even if it is sent twice.

Trigger: a phone repeats an edit whose response was lost, to a device that was restored from an earlier backup and
has met no peer since. Cause: the backup holds neither the receipt nor evidence of the restore, and a device must
accept edits without a peer. --control omits the restore.
Found by: the author of the replicated receipts.
"""

# Expected failure: applied again
import shutil
import uuid

from disk_support import IS_CONTROL, run_case, start_household
from household import wait_for_convergence
from phone_support import write_files

FILE_PATH = "/Devices/laptop/disk/bill.txt"


def find_violation():
    with start_household("laptop", "nas") as (root, laptop, nas):
        write_files(root / "disk", {"bill.txt": "bill"})
        laptop.add_volume(root / "disk")
        wait_for_convergence(nas, laptop)
        edit = {
            "delivery_id": f"{uuid.uuid4()}/1",
            "action": "annotate",
            "id": nas.stat_path(FILE_PATH)["id"],
            "add_tags": ["unpaid"],
        }
        nas.stop_process()
        shutil.copytree(nas.home, root / "backup")
        nas.start_process()
        wait_for_convergence(nas, laptop)
        nas.call_api("POST", "offline/edits", edit)
        wait_for_convergence(nas, laptop)
        laptop.edit_entry(FILE_PATH, remove_tags=["unpaid"])
        wait_for_convergence(nas, laptop)
        laptop.stop_process()
        nas.stop_process()
        if not IS_CONTROL:
            shutil.rmtree(nas.home)
            shutil.copytree(root / "backup", nas.home)
        nas.start_process()
        wait_for_convergence(nas)
        nas.call_api("POST", "offline/edits", edit)
        laptop.start_process()
        wait_for_convergence(nas, laptop)
        if tags := laptop.stat_path(FILE_PATH)["tags"]:
            return f"the edit was applied again after the laptop had removed its tag: tags={tags}"


run_case(find_violation)
