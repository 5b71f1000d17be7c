"""A phone that is limited to an album does not read the files that were hidden in its linked directories.

Trigger: a copy that shares a form's annotations is hidden and filled in. That hides the form too, which is unhidden.
Cause: below a linked directory, Scope reads the component's hidden flag, whichever member it was removed from.
--control leaves the form hidden.
Found by: the author of the restrictions on shared annotations.
"""

# Expected failure: the phone reads the rewritten private copy
import shutil

from disk_support import IS_CONTROL, move_across_volumes, run_case, start_household, write_file
from phone_support import enable_lan_listener, require_condition, send_lan_request

FORM_PATH = "/Devices/nas/disk/kids/blank/form.txt"
PRIVATE_PATH = "/Devices/nas/disk/kids/filled/form.txt"


def find_violation():
    with start_household("nas") as (root, nas):
        for name in ("inbox/form.txt", "inbox/a.txt", "disk/kids/blank/b.txt", "disk/kids/filled/c.txt"):
            write_file(root / name)
        nas.add_volume(root / "inbox")
        nas.add_volume(root / "disk")
        nas.edit_entry("/Devices/nas/inbox/form.txt", add_tags=["school"])
        shutil.copy2(root / "inbox/form.txt", root / "disk/kids/filled")
        nas.wait_for_comparison()
        move_across_volumes(root / "inbox/form.txt", root / "disk/kids/blank/form.txt")
        nas.wait_for_comparison()
        require_condition(lambda: all(nas.stat_path(path)["tags"] for path in (FORM_PATH, PRIVATE_PATH)), "the tag")
        private_id = nas.get_id(PRIVATE_PATH)
        nas.edit_entry(PRIVATE_PATH, set={"hidden": True})
        (root / "disk/kids/filled/form.txt").write_text("salary")
        nas.wait_for_comparison()
        nas.create_album("/Kids", "/Devices/nas/disk/kids")
        port = enable_lan_listener(nas)
        token = nas.call_api("POST", "lan/clients", {"name": "tablet", "folders": ["/Kids"]})["token"]
        if not IS_CONTROL:
            nas.edit_entry(FORM_PATH, set={"hidden": False})
        if send_lan_request(port, token, "GET", f"/v1/content?id={private_id}") == (200, b"salary"):
            return "the phone reads the rewritten private copy"


run_case(find_violation)
