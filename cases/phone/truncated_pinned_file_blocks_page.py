"""A pinned file that a power loss truncated under version 0.2.0 is downloaded again, and the page keeps working.

Cause: in Chromium, Blob.arrayBuffer never settles for a slice beyond the end of the blob's file, and the plan of the
pins waited for it while it held the snapshot's lock. --control omits the truncation.
Found by: the independent review of the phone's fixes.
"""

import os

from household import start_household, wait_until
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

CONTENT = "seat 12A " * 1000


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"trip/ticket.txt": CONTENT})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.pin_directory("/Devices/nas/disk/trip")
            phone.wait_for_text("#readiness", "Ready for your trip")
            # Pins of 0.2.0 have no syncMillis, and its files are blobs. The lock prevents a new plan until the stop.
            phone.run_script(
                """
                await new Promise((resolve) => navigator.locks.request("pins", () => new Promise(() => resolve())));
                const database = (await import(new URL("main.js", location))).modules["offline/database.js"];
                const [pin] = await database.readValues("pins");
                await database.writeValue("pins", { ...pin, syncMillis: undefined }, pin.path);
                const [key] = await database.readKeys("files");
                const [{ headers }] = await database.readValues("files", key);
                await database.runTransaction("files", "readwrite", (store) => store.clear());
                await database.writeValue("files", { headers, blob: new Blob([arguments[0]]) }, key);
                """,
                CONTENT,
            )
            phone.stop_browser()
            paths = phone.profile_directory.glob("Default/IndexedDB/*.blob/*/*/*")
            (blob_path,) = [path for path in paths if path.stat().st_size == len(CONTENT)]
            if not IS_CONTROL:
                os.truncate(blob_path, 0)
            phone.restart_browser("#/pins")
            if not wait_until(lambda: "Ready for your trip" in phone.get_text("#readiness"), 45):
                return f"the page shows {phone.get_text('#readiness')!r} after 45 s"
            phone.disconnect_network()
            if (text := phone.read_text_preview("/Devices/nas/disk/trip/ticket.txt")) != CONTENT.strip():
                return f"the offline preview shows {text[:100]!r}"


run_phone_case(find_violation)
