"""A phone that is paired with --folder reads no note that was written on a file outside its folders.

Trigger: a form shares its annotations with an identical private copy. The copy is filled in, and then gets a note.
Cause: the two stay one component after their contents differ, so the phone's form shows the note too.
--control detaches the copy before the note.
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
        port = enable_lan_listener(nas)
        token = nas.call_api("POST", "lan/clients", {"name": "tablet", "folders": ["/Devices/nas/disk/kids"]})["token"]
        (root / "disk/private/form.txt").write_text("salary")
        nas.wait_for_comparison()
        if IS_CONTROL:
            nas.run_cli("detach", FORM_PATHS[1])
        nas.edit_entry(FORM_PATHS[1], set={"note": "raise refused"})
        if b"raise refused" in send_lan_request(port, token, "GET", f"/v1/stat?path={FORM_PATHS[0]}")[1]:
            return "the phone reads the note of the rewritten private copy"


run_case(find_violation)
