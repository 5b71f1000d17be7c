"""A limited phone's rating changes the value that its rule folder shows.

Trigger: two compared copies are both rated 5. A phone that is limited to a folder with the rule `rating:5` gives
the file 2 stars. The folder then lists the other copy, with 5 stars.
Cause: a scope holds only the listed member of a group of copies, so the phone neither sees nor edits the others.
--control pairs the phone without a limit.
Found by: the review of the rating of shown copies.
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
        grant = {} if IS_CONTROL else {"folders": ["/Best"]}
        with start_phone(root, nas, **grant) as browser:
            browser.select_entry("/Best/beach.txt")
            browser.click_element(".details button", "Rate 2")
            if not wait_until(lambda: list_names(nas, "/Best") == [], 5):
                return f"after rating it 2, /Best/beach.txt has {nas.stat_path('/Best/beach.txt')['attributes']}"


run_phone_case(find_violation)
