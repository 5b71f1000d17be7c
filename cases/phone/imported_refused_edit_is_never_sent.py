"""An import queues the exported edits on any phone of the household (docs/phones.md, "Keeping pending edits"; PHO3).

Trigger: a limited phone writes a note offline, and the file leaves its album, so the device refuses the note. A phone
without limits imports the export. It says "Imported 1 new edit", never sends it, and shows the other phone's refusal.
--control exports before the refusal.
Cause (inferred): `exportEdits` in web/offline/outbox-file.js clears every outcome of an edit except `error`.
"""
# Expected failure: expected the note 15 s after its import

import contextlib

from household import start_household, wait_until
from member_support import PAGE_SCRIPT
from phone_support import IS_CONTROL, Phone, run_phone_case, start_phone, write_files
from phones_support import describe_entry, edit_on_phone

PATH = "/Devices/nas/disk/essay.txt"


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"essay.txt": "essay"})
        nas.add_volume(root / "disk")
        nas.run_cli("folder", "create", "/School")
        nas.run_cli("folder", "link", "/School", PATH)
        with start_phone(root, nas, folders=["/School"]) as phone:
            lan_port = phone.proxy.target_port
            phone.disconnect_network()
            edit_on_phone(phone, "/School/essay.txt", set={"note": "due on Friday"})
            nas.run_cli("folder", "unlink", "/School", PATH)
            if not IS_CONTROL:
                phone.connect_network()
                phone.wait_for_text("#banner", "Not every edit was saved")
            text = phone.run_script(PAGE_SCRIPT + "return modules['offline/outbox-file.js'].exportEdits()")
            (root / "hometree-edits.json").write_text(text)
        with contextlib.closing(Phone(root / "parent", nas, lan_port)) as phone:
            phone.start_browser()
            phone.pair_with_device("parent")
            phone.open_view("pins")
            phone.click_element("main button", "Import")
            phone.type_keys("#edits-file", str(root / "hometree-edits.json"))
            phone.click_element("dialog button", "Import")
            phone.wait_for_text(".toast", "Imported 1")
            if not wait_until(lambda: describe_entry(nas, PATH)["note"], 15):
                return f"expected the note 15 s after its import, but the page says {phone.get_text('.queued-edit')!r}"
            return None


run_phone_case(find_violation)
