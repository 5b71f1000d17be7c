"""No request of a phone that is paired with --folder makes other content readable to it.

Trigger: a form shares its annotations with an identical private copy. The phone tags its own form for one of its rule
folders, and the private copy is filled in later.
Cause: ScopedView.authorizeEdit allows the tag while both files are identical, and they keep sharing it.
--control omits the phone's tag.
Found by: the author of the restrictions on shared annotations.
"""

import shutil

from disk_support import IS_CONTROL, move_across_volumes, run_case, start_household, write_file
from phone_support import enable_lan_listener, require_condition, send_lan_request

FORM_PATHS = ["/Devices/nas/disk/kids/form.txt", "/Devices/nas/disk/private/form.txt"]


def find_violation():
    with start_household("nas") as (root, nas):
        for name in ("inbox/form.txt", "inbox/a.txt", "disk/kids/b.txt", "disk/private/c.txt"):
            write_file(root / name)
        nas.add_volume(root / "inbox")
        nas.add_volume(root / "disk")
        nas.edit_entry("/Devices/nas/inbox/form.txt", add_tags=["school"])
        shutil.copy2(root / "inbox/form.txt", root / "disk/private")
        nas.wait_for_comparison()
        move_across_volumes(root / "inbox/form.txt", root / "disk/kids/form.txt")
        nas.wait_for_comparison()
        require_condition(lambda: all(nas.stat_path(path)["tags"] for path in FORM_PATHS), "the shared tag")
        require_condition(lambda: len(nas.search_paths("tag:school")) == 1, "the comparison of the copies")
        granted_id, private_id = map(nas.get_id, FORM_PATHS)
        nas.call_api("PUT", "folders", {"rule": "tag:todo"}, path="/Todo")
        port = enable_lan_listener(nas)
        grant = {"name": "tablet", "folders": ["/Todo", "/Devices/nas/disk/kids"]}
        token = nas.call_api("POST", "lan/clients", grant)["token"]
        if not IS_CONTROL:
            send_lan_request(port, token, "POST", "/v1/edits", {"edits": [{"id": granted_id, "add_tags": ["todo"]}]})
        (root / "disk/private/form.txt").write_text("salary")
        nas.wait_for_comparison()
        if send_lan_request(port, token, "GET", f"/v1/content?id={private_id}") == (200, b"salary"):
            return "the phone reads the rewritten private copy"


run_case(find_violation)
