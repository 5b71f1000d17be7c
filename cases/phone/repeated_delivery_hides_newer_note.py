"""A connected phone shows the same tree as its device.

Trigger: the response to a delivery is lost, the note is replaced, and the phone syncs before it repeats the delivery.
Cause: a duplicate changes nothing, so no sync removed the edit from the queue. --control loses no response.
Found by: the independent test of phones and the page.
"""

import time

from core_support import create_volume
from household import start_household, wait_until
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone


def find_violation():
    with start_household("nas") as (root, nas):
        create_volume(nas, root / "docs", ["a.txt"])
        path = "/Devices/nas/docs/a.txt"
        with start_phone(root, nas) as phone:
            phone.select_entry(path)
            phone.run_script(
                "const send = fetch; window.dropsResponses = arguments[0];"
                "window.fetch = async (url, options) => {"
                "  const response = await send(url, options);"
                "  if (dropsResponses && url.includes('offline/edits')) throw new TypeError();"
                "  return response; }",
                not IS_CONTROL,
            )
            phone.append_to_note("older")
            require_condition(lambda: nas.stat_path(path)["attributes"], "the delivery")
            nas.edit_entry(path, set={"note": "newer"}, add_tags=["synced"])
            phone.wait_for_text(".details .tags", "synced")
            require_condition(
                lambda: phone.read_store("state", "sync-millis")[0] < (time.time() - 4) * 1000, "4 s without a sync"
            )
            phone.run_script("dropsResponses = false")
            phone.wait_for_delivery()
            if not wait_until(lambda: phone.get_text("#note") == "newer"):
                return f"after 60 s the phone shows the note {phone.get_text('#note')!r}, expected 'newer'"


run_phone_case(find_violation)
