"""PHO5: offline, the page opens a pinned file.

Trigger: the pinned a.txt is renamed to b.html, and the phone syncs and goes offline. --control renames a.html.
Cause: a renamed file kept its stored response, with the media type of its old name.
Found by: the review of the web page's fixes.
"""

import time

from household import start_household
from phone_support import ENTER_KEY, IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        old_path = "trip/a.html" if IS_CONTROL else "trip/a.txt"
        write_files(root / "docs", {old_path: "<p>ticket</p>"})
        nas.add_volume(root / "docs")
        file_id = nas.stat_path(f"/Devices/nas/docs/{old_path}")["id"]
        with start_phone(root, nas) as phone:
            phone.pin_directory("/Devices/nas/docs/trip")
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()
            (root / "docs" / old_path).rename(root / "docs/trip/b.html")
            require_condition(lambda: nas.call_api("GET", "stat", id=file_id)["name"] == "b.html", "the rename")
            start_time = time.time()
            phone.connect_network()
            phone.wait_for_sync(start_time)
            phone.select_entry("/Devices/nas/docs/trip/b.html")
            phone.open_view("pins")
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()
            phone.select_entry("/Devices/nas/docs/trip/b.html")
            phone.run_script("document.addEventListener('load', ({ target }) => (target.isLoaded = true), true)")
            phone.type_keys("#entries", ENTER_KEY)
            require_condition(lambda: phone.run_script("return document.querySelector('iframe')?.isLoaded"), "the load")
            phone.call_session("POST", "frame", {"id": 0})
            if (text := phone.get_text("body")) != "ticket":
                return f"the preview shows {text!r}, expected the rendered text 'ticket'"


run_phone_case(find_violation)
