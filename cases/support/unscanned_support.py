"""Sets up an owner that is connected and has its disk, but records none of its changes."""

import os
import shutil

from core_support import fill_disk, stop_process
from household import wait_for_convergence, wait_until


def restore_with_lost_edit(root, owner, reader, absent_member, probe_path):
    """Restores the state directory of owner to before an edit of probe_path, while absent_member is off. Returns once
    reader has read that file, of which it must have no copy, so owner is connected and has its disk.
    """
    stop_process(absent_member)
    stop_process(owner)
    shutil.copytree(owner.home, root / "backup")
    owner.start_process()
    wait_for_convergence(owner, reader)
    owner.call_api("POST", "sync/pause")
    owner.edit_entry(probe_path, add_tags=["lost"])
    stop_process(owner)
    shutil.rmtree(owner.home)
    shutil.copytree(root / "backup", owner.home)
    owner.start_process()
    assert wait_until(lambda: reader.send_request("GET", "content", path=probe_path)[0] == 200)


def exhaust_state_disk(device, mount_point, file_id):
    """Fills the disk at mount_point, and then the preallocated space of the store with notes on file_id."""
    fill_disk(mount_point)

    def is_edit_refused():
        edit = {"id": file_id, "set": {"note": os.urandom(8000).hex()}}
        return device.send_request("POST", "edits", {"edits": [edit] * 20})[0] == 507

    assert wait_until(is_edit_refused, 120)
    fill_disk(mount_point)
