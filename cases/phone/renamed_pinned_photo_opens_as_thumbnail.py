"""PHO6 and docs/web.md: a pinned file opens offline, and a JPEG or PNG is shown by the browser's own viewer.

Trigger: a photo in an album gets the display name "Colosseum", and a phone keeps the album offline. After "Ready for
your trip", its preview without a network is the thumbnail of 320 pixels, although the phone stores the whole file.

Cause (confirmed by the control): createViewer in preview/viewers.js fetches the name on disk only for documents, so
isBrowserImage finds no extension and asks for a rendered preview, which offline is the stored thumbnail.
--control keeps the extension in the display name.
"""
# Expected failure: expected a width of 1200 pixels

import struct
import zlib

from household import start_household, wait_until
from phone_support import ENTER_KEY, IS_CONTROL, run_phone_case, start_phone

WIDTH, HEIGHT = 1200, 800
DISPLAY_NAME = "Colosseum.png" if IS_CONTROL else "Colosseum"


def create_png():
    def create_chunk(content):
        return struct.pack(">I", len(content) - 4) + content + struct.pack(">I", zlib.crc32(content))

    row = b"\0" + bytes(index % 256 for index in range(WIDTH))
    header = struct.pack(">IIBBBBB", WIDTH, HEIGHT, 8, 0, 0, 0, 0)
    chunks = [b"IHDR" + header, b"IDAT" + zlib.compress(row * HEIGHT), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(create_chunk, chunks))


def find_violation():
    with start_household("nas") as (root, nas):
        (root / "photos").mkdir()
        (root / "photos/IMG_0010.png").write_bytes(create_png())
        nas.add_volume(root / "photos")
        nas.run_cli("folder", "create", "/Trip")
        nas.run_cli("folder", "link", "/Trip", "/Devices/nas/photos/IMG_0010.png")
        nas.run_cli("set", "/Trip/IMG_0010.png", f"display_name={DISPLAY_NAME}")
        with start_phone(root, nas) as phone:
            phone.pin_directory("/Trip")
            phone.wait_for_text("main", "Ready for your trip")
            phone.disconnect_network()
            phone.open_view("files", path="/Trip")
            phone.click_element(".entry", "Colosseum")
            phone.type_keys("#entries", ENTER_KEY)

            def get_width():
                return phone.run_script("return document.querySelector('dialog img.viewer')?.naturalWidth")

            if not wait_until(lambda: get_width() == WIDTH, 10):
                return f"offline preview of a pinned photo: expected a width of {WIDTH} pixels, got {get_width()}"


run_phone_case(find_violation)
