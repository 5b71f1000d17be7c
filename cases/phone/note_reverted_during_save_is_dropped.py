"""A note is saved when its field loses the focus.

Trigger: change a note, and change it back before the device has answered.
Cause: text that equalled the last saved one was no draft. --control types a third text.
Found by: the independent test of phones and the page.
"""

import signal

from core_support import create_volume
from household import start_household
from phone_support import IS_CONTROL, SELECT_ALL_KEYS, TAB_KEY, require_condition, run_phone_case, start_owner_browser


def find_violation():
    with start_household("nas") as (root, nas):
        create_volume(nas, root / "docs", ["a.txt"])
        path, expected = "/Devices/nas/docs/a.txt", "third" if IS_CONTROL else "first"
        nas.edit_entry(path, set={"note": "first"})
        with start_owner_browser(root, nas) as browser:
            browser.open_view("files", path="/Devices/nas/docs")
            browser.click_element(".entry", "a.txt")
            browser.wait_for_text("#note", "first")
            nas.process.send_signal(signal.SIGSTOP)
            for text in "second", expected:
                browser.type_keys("#note", SELECT_ALL_KEYS + text + TAB_KEY)
            browser.type_keys("#new-tag", "last" + TAB_KEY)
            nas.process.send_signal(signal.SIGCONT)
            require_condition(lambda: nas.stat_path(path)["tags"], "the last edit")
            if (note := nas.stat_path(path)["attributes"]["note"]) != expected:
                return f"the note is {note!r}, expected {expected!r}"


run_phone_case(find_violation)
