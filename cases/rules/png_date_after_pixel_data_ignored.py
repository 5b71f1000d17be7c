"""A PNG whose eXIf chunk follows its pixel data has the capture date of that chunk, whatever its size.

Promise: the date is "The capture time in EXIF or XMP", and "Images may be ... PNG" (docs/media.md). Trigger: more
than 256 KiB of IDAT precede eXIf, as in a photo converted by ImageMagick 6. `--control` uses a smaller image.
Cause: MediaMetadata.openPngPrefix ends the stream at the first IDAT chunk beyond PNG_PREFIX_BYTES instead of
skipping that chunk.

Found by: the independent test of everyday use, on bf24f69.
"""


import os
import struct
import sys
import zlib

from household import run_case, start_household

EDGE_PIXELS = 100 if "--control" in sys.argv else 400


def encode_chunk(chunk_type, payload):
    return struct.pack(">I", len(payload)) + chunk_type + payload + struct.pack(">I", zlib.crc32(chunk_type + payload))


def encode_exif(year):
    directories = struct.pack(">HHHIII", 1, 0x8769, 4, 1, 26, 0) + struct.pack(">HHHIII", 1, 0x9003, 2, 20, 44, 0)
    return b"MM\0*\0\0\0\x08" + directories + f"{year}:06:14 10:00:00\0".encode()


def find_violation():
    with start_household("laptop") as (root, laptop):
        (root / "pictures").mkdir()
        pixel_rows = b"".join(b"\0" + os.urandom(3 * EDGE_PIXELS) for _ in range(EDGE_PIXELS))
        (root / "pictures/photo.png").write_bytes(
            b"\x89PNG\r\n\x1a\n"
            + encode_chunk(b"IHDR", struct.pack(">IIBBBBB", EDGE_PIXELS, EDGE_PIXELS, 8, 2, 0, 0, 0))
            + encode_chunk(b"IDAT", zlib.compress(pixel_rows))
            + encode_chunk(b"eXIf", encode_exif(2019))
            + encode_chunk(b"IEND", b"")
        )
        laptop.add_volume(root / "pictures")
        entry = laptop.stat_path("/Devices/laptop/pictures/photo.png")
        if entry["taken"] == "2019-06-14T10:00:00":
            return None
        return f"taken is {entry['taken']} from {entry['taken_source']!r}, expected 2019-06-14T10:00:00"


run_case(find_violation)
