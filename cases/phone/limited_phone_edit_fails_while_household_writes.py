"""A limited phone "can annotate those files and link them into those folders", and editing needs no peer.

Trigger: a phone that is limited to a virtual folder, online, edits a search result while the household
changes (here 5 edits a second of another file; any scan does the same). Ratings, tags, notes and "Add to folder" fail
with 'Device "nas" is unreachable', although the device answers. In an album's own listing it happens now and then.
Cause: tree-reads.js (rememberResponse) remembers the entry under its /Devices parent, which a limited phone has not
stored, and for no snapshot. LocalView.#resolveId then finds nothing, so convertWrite cannot queue the edit, and
routeWrite does not send it either. --control omits the other writes.
Found by: the independent test of the page.
"""

import threading
import time

from household import start_household, wait_until
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

RATINGS = [1, 2, 3, 4, 5]


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "media", {"beach.txt": "beach", "other.bin": "other"})
        nas.add_volume(root / "media")
        nas.call_api("PUT", "folders", {"rule": "ext:txt"}, path="/Texts")
        stop_event = threading.Event()

        def write_notes():
            while not IS_CONTROL and not stop_event.wait(0.2):
                nas.edit_entry("/Devices/nas/media/other.bin", set={"note": str(time.time())})

        def read_rating():
            return nas.stat_path("/Texts/beach.txt")["attributes"].get("rating")

        with start_phone(root, nas, folders=["/Texts"]) as phone:
            (writer := threading.Thread(target=write_notes, daemon=True)).start()
            phone.open_view("search", rule="beach")
            phone.click_element(".entry", "beach.txt")
            phone.wait_for_text(".details-content:not([inert]) h2", "beach.txt")
            errors = []
            for rating in RATINGS:
                time.sleep(2)
                phone.click_element(".details button", f"Rate {rating}")
                if not wait_until(lambda: read_rating() == str(rating), 3):
                    errors.append(phone.get_text(".toast"))
            stop_event.set()
            writer.join()
            if errors:
                return f"{len(errors)} of {len(RATINGS)} ratings failed online: {errors[0]!r}"


run_phone_case(find_violation)
