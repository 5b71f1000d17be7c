"""A rule folder lists copies once, with all their annotations, and an edit changes the values that it shows.

Trigger: two compared copies are both rated 5. In a folder with the rule `rating:5`, click 2 stars on the page.
No error appears, but the file stays listed with 5 stars; `hometree set` changes both copies.
Cause: entry-edits.js (loadCopyEdits) repeats only removals on the copies, unlike SetCommand.adaptEdit.
--control uses the command line.
Found by: the independent test of the page.
"""

import shutil

from core_support import list_names
from household import start_household, wait_until
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "media", {"beach.txt": "beach" * 100})
        shutil.copytree(root / "media", root / "backup")
        for name in "media", "backup":
            nas.add_volume(root / name)
            nas.run_cli("set", f"/Devices/nas/{name}/beach.txt", "rating=5")
        nas.run_cli("duplicates", "--verify")
        nas.run_cli("folder", "create", "/Best", "--rule", "rating:5")
        with start_phone(root, nas) as browser:
            browser.select_entry("/Best/beach.txt")
            if IS_CONTROL:
                nas.run_cli("set", "/Best/beach.txt", "rating=2")
            else:
                browser.click_element(".details button", "Rate 2")
            if not wait_until(lambda: list_names(nas, "/Best") == [], 5):
                return f"after rating it 2, /Best/beach.txt has {nas.stat_path('/Best/beach.txt')['attributes']}"


run_phone_case(find_violation)
