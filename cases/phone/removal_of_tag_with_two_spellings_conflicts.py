"""A phone's edit replaces the value that the page showed, and conflicts only with a later change (PHO3).

Trigger: two devices that are apart tag one file "Italy" and "italy", which shows as one tag. After all have synced, the
phone removes that tag. The file then has a conflict, although nothing was concurrent. --control uses one spelling.
Cause (confirmed): `buildEdit` in web/details/entry-edits.js names the revision of only the shown spelling as its base.
`AttributeWriter.removeTag` removes both spellings, so the removal of the other one supersedes nothing.
"""
# Expected failure: 'conflict_count': 1}; expected

from household import start_household, wait_for_convergence
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files
from phones_support import describe_entry

PATH = "/Devices/nas/disk/beach.txt"


def find_violation() -> str | None:
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_files(root / "disk", {"beach.txt": "sand"})
        nas.add_volume(root / "disk")
        wait_for_convergence(nas, laptop)
        laptop.call_api("POST", "sync/pause")
        nas.edit_entry(PATH, add_tags=["Italy"])
        laptop.edit_entry(PATH, add_tags=["Italy" if IS_CONTROL else "italy"])
        laptop.call_api("POST", "sync/resume")
        wait_for_convergence(nas, laptop)
        with start_phone(root, nas) as phone:
            phone.select_entry(PATH)
            phone.click_element(".tags button", "Remove tag")
            require_condition(lambda: not nas.stat_path(PATH)["tags"], "the removal")
            expected = {"tags": [], "note": None, "conflict_count": 0}
            if (entry := describe_entry(nas, PATH)) != expected:
                return f"after the removal, the file has {entry}; expected {expected}"
            return None


run_phone_case(find_violation)
