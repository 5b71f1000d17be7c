"""A phone's confirmed offline edit is applied; it may be refused if "the file has left a limited phone's folders".

Trigger: a phone that is limited to a rule folder writes a note offline. Meanwhile someone tags the file's backup copy,
so the folder lists that copy instead. The folder still shows the same name and bytes, but the device refuses the note
("no entry has the ID ...: it was deleted"). "Offline" keeps its text, and it has to be typed again.
Cause: Scope contains only the listed member of a group of copies, and DeliveryEndpoints.authorizeEntry tests the old
ID.
--control omits the tag.
Found by: the independent test of the page.
"""

import shutil

from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "media", {"beach.txt": "beach" * 100})
        shutil.copytree(root / "media", root / "backup")
        for name in "media", "backup":
            nas.add_volume(root / name)
        nas.run_cli("duplicates", "--verify")
        nas.run_cli("folder", "create", "/Texts", "--rule", "ext:txt")
        paths = {f"/Devices/nas/{name}/beach.txt" for name in ["media", "backup"]}
        [other_path] = paths - {nas.stat_path("/Texts/beach.txt")["path"]}
        with start_phone(root, nas, folders=["/Texts"]) as phone:
            phone.disconnect_network()
            phone.select_entry("/Texts/beach.txt")
            phone.append_to_note("holiday")
            if not IS_CONTROL:
                nas.run_cli("tag", "add", other_path, "summer")
            phone.connect_network()
            phone.wait_for_delivery()
            if nas.stat_path("/Texts/beach.txt")["attributes"].get("note") != "holiday":
                return f"/Texts/beach.txt lacks the note: {[edit.get('error') for edit in phone.read_store('outbox')]}"


run_phone_case(find_violation)
