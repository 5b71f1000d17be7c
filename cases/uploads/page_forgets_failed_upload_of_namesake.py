"""The page drops a photo that failed to upload, and shows only success, once another file of that name is picked.

Promise (docs/uploads.md#from-the-page, UPL2): the page names each file that is not uploaded, and other content under
one name becomes `NAME (2).EXT`.

Trigger: an upload fails, here for the quota, and the next selection has a different file with the same name. iOS names
every photo that is taken from a page "image.jpg". The panel then reads "1 file added", the failed file has left the
queue, and "Try again" is gone. `--control` gives the second file another name.

Cause (confirmed): uploadFiles in upload/upload-queue.js takes every failure with the same directory and name for an
earlier attempt of the new file, whatever its size, and deletes it from the panel and from IndexedDB.
"""
# Expected failure: expected the panel to name the file of 3000000 bytes

import os
import time

from network_support import IS_CONTROL, run_case
from phone_support import start_phone, write_files
from uploads_support import VOLUME, pick_file, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    second_name = "second/other.jpg" if IS_CONTROL else "second/image.jpg"
    write_files(fixture.root, {"first/image.jpg": os.urandom(3_000_000), second_name: os.urandom(1_000_000)})
    with start_phone(fixture.root, nas, upload=f"{VOLUME}/Ana", quota="2MB") as phone:
        phone.open_view("files", path=f"{VOLUME}/Ana")
        pick_file(phone, fixture.root / "first/image.jpg")
        phone.wait_for_text("#uploads", "1 file not uploaded")
        pick_file(phone, fixture.root / second_name)
        phone.wait_for_text("#uploads", "1 file added")
        time.sleep(2)
        text = phone.get_text("#uploads")
    sizes = [path.stat().st_size for path in (root / "Ana").iterdir()]
    if "not uploaded" not in text:
        return f"expected the panel to name the file of 3000000 bytes; it shows {text!r}, and the host has {sizes}"


run_case(find_violation)
