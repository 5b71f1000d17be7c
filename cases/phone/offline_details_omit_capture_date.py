"""B2: a phone that is offline shows the capture date of a photo.

Trigger: select a photo offline. --control stays connected.
Cause: the page showed the date only together with its source, which the stored tree lacks.
Found by: the independent test of clients and connectors.
"""

from household import start_household
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

PHOTO_NAME = "IMG_20190704_120000.jpg"
PHOTO_PATH = f"/Devices/nas/docs/{PHOTO_NAME}"


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {PHOTO_NAME: "photo"})
        nas.add_volume(root / "docs")
        require_condition(lambda: nas.stat_path(PHOTO_PATH)["taken"].startswith("2019"), "the capture date")
        with start_phone(root, nas) as phone:
            if not IS_CONTROL:
                phone.disconnect_network()
            phone.select_entry(PHOTO_PATH)
            if "Taken Jul 4, 2019" not in (text := phone.get_text(".facts")):
                return f"the details are {text!r}, expected 'Taken Jul 4, 2019'"


run_phone_case(find_violation)
