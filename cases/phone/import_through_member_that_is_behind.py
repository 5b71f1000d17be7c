"""Exported edits count once they are imported, also through a member that lacks their bases (docs/phones.md; PHO3, P1).

Trigger: the NAS tags a file and lists a new one while it cannot sync. Offline, a phone removes that tag, annotates the
new file and another one, and exports the edits. With the NAS off, a phone of the desktop imports them. The edit that
needs nothing from the NAS, and a later one of the tagged file, must not wait for it. --control lets the NAS sync first.
Cause: a member tested an edit's references only if it was behind the session, and the importing phone has another one.
"""

from household import start_household, wait_for_convergence, wait_until
from member_support import PAGE_SCRIPT, read_json
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files
from phones_support import describe_entry, edit_on_phone

OLD_FILE, NEW_FILE, OTHER_FILE = (f"/Devices/nas/disk/{name}.txt" for name in ("old", "new", "other"))


def find_violation() -> str | None:
    with start_household("nas", "desktop") as (root, nas, desktop):
        write_files(root / "disk", {"old.txt": "old", "other.txt": "another"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            wait_for_convergence(nas, desktop)
            if not IS_CONTROL:
                nas.call_api("POST", "sync/pause")
            write_files(root / "disk", {"new.txt": "newer"})
            nas.rescan_volumes()
            nas.edit_entry(OLD_FILE, add_tags=["delete"])
            require_condition(lambda: read_json(phone, "search", rule="tag:delete")["entries"], "the tag on the phone")
            phone.disconnect_network()
            edit_on_phone(phone, OLD_FILE, remove_tags=["delete"])
            edit_on_phone(phone, NEW_FILE, set={"note": "keep"})
            edit_on_phone(phone, OTHER_FILE, set={"note": "independent"})
            text = phone.run_script(PAGE_SCRIPT + "return modules['offline/outbox-file.js'].exportEdits()")
            (root / "hometree-edits.json").write_text(text)
        if IS_CONTROL:
            wait_for_convergence(nas, desktop)
        nas.kill_process()
        with start_phone(root / "second", desktop, name="tablet") as phone:
            phone.open_view("pins")
            phone.click_element("main button", "Import")
            phone.type_keys("#edits-file", str(root / "hometree-edits.json"))
            phone.click_element("dialog button", "Import")
            phone.wait_for_text(".toast", "Imported 3")
            if not wait_until(lambda: describe_entry(desktop, OTHER_FILE)["note"]):
                return "the edit that refers to nothing missing was not delivered while the NAS was off"
            edit_on_phone(phone, OLD_FILE, set={"note": "later"})
            if not wait_until(lambda: describe_entry(desktop, OLD_FILE)["note"]):
                return "a later edit of the tagged file was not delivered while the NAS was off"
            nas.start_process()
            nas.call_api("POST", "sync/resume")
            wait_for_convergence(nas, desktop)

            def describe_files() -> list[dict]:
                return [describe_entry(desktop, path) for path in (OLD_FILE, NEW_FILE)]

            expected = [{"tags": [], "note": note, "conflict_count": 0} for note in ("later", "keep")]
            if not wait_until(lambda: describe_files() == expected, 30):
                return f"the files have {describe_files()}, expected {expected}"
            return None


run_phone_case(find_violation)
