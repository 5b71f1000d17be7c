"""The arrow keys reach the next entry.

Trigger: the selected file leaves the listing, and Down is pressed.
Cause: the step started at the next entry's index. --control keeps the file.
Found by: the independent test of phones and the page.
"""

from core_support import create_volume
from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_owner_browser


def find_violation():
    with start_household("nas") as (root, nas):
        create_volume(nas, root / "docs", ["a.txt", "b.txt", "c.txt", "d.txt"])
        with start_owner_browser(root, nas) as browser:
            browser.open_view("files", path="/Devices/nas/docs")
            browser.click_element(".entry", "b.txt")
            browser.wait_for_text(".details h2", "b.txt")
            if not IS_CONTROL:
                (root / "docs/b.txt").unlink()
                nas.rescan_volumes()
                browser.wait_for_text(".details h2", "docs")
            browser.type_keys("#entries", "\ue015")
            if "c.txt" not in (selected := browser.get_text(".entry[aria-selected=true]")):
                return f"Down selected {selected!r}, expected c.txt"


run_phone_case(find_violation)
