"""B2: a phone that is offline does not present a modification time as the capture date.

Trigger: select a photo without a capture date offline. --control uses the device's own page.
Cause: the stored tree lacks the source of the date, and the page then showed no hint.
Found by: the review of the last fixes of the web page.
"""

from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_owner_browser, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"scan.jpg": "photo"})
        nas.add_volume(root / "docs")
        with (start_owner_browser if IS_CONTROL else start_phone)(root, nas) as browser:
            if not IS_CONTROL:
                browser.disconnect_network()
            browser.open_view("files", path="/Devices/nas/docs")
            browser.click_element(".entry", "scan.jpg")
            browser.wait_for_text(".details-content:not([inert]) h2", "scan.jpg")
            if "modification time" not in (text := browser.get_text(".facts")):
                return f"the details are {text!r}, expected a hint that names the modification time"


run_phone_case(find_violation)
