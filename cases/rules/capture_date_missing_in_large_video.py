"""An MP4 or MOV file of more than 2 GiB has the capture date of its container.

Promise: the date is "The UTC creation time of an MP4, MOV, 3GP ... container" (docs/media.md). Trigger: an `mdat`
box of more than 2 GiB precedes `moov`, with a 32-bit or 64-bit size. The files are sparse. `--control` uses 1 MiB.
Cause: MovieDates.collectDates uses metadata-extractor's Mp4Reader, which stops at a box larger than
Integer.MAX_VALUE.

Found by: the independent test of everyday use, on bf24f69.
"""


import calendar
import struct
import sys

from household import run_case, start_household

IS_CONTROL = "--control" in sys.argv
CREATION_SECONDS = calendar.timegm((2019, 6, 14, 12, 0, 0)) - calendar.timegm((1904, 1, 1, 0, 0, 0))


def encode_box(box_type, payload):
    return struct.pack(">I4s", 8 + len(payload), box_type) + payload


def write_movie(path, data_size, has_64_bit_size):
    file_type_box = encode_box(b"ftyp", b"qt  \0\0\0\0qt  ")
    header = struct.pack(">5IIH", 0, CREATION_SECONDS, CREATION_SECONDS, 600, 600, 0x10000, 0x100).ljust(100, b"\0")
    with open(path, "wb") as file:
        file.write(file_type_box)
        file.write(
            struct.pack(">I4sQ", 1, b"mdat", data_size) if has_64_bit_size else struct.pack(">I4s", data_size, b"mdat")
        )
        file.seek(len(file_type_box) + data_size)
        file.write(encode_box(b"moov", encode_box(b"mvhd", header)))


def find_violation():
    with start_household("laptop") as (root, laptop):
        (root / "videos").mkdir()
        write_movie(root / "videos/IMG_0001.MOV", 1 << 20 if IS_CONTROL else 2_200_000_000, has_64_bit_size=False)
        write_movie(root / "videos/IMG_0002.MOV", 1 << 20 if IS_CONTROL else 4_400_000_000, has_64_bit_size=True)
        laptop.add_volume(root / "videos")
        names = [entry["name"] for entry in laptop.call_api("GET", "search", rule="kind:video taken:2019")["entries"]]
        if len(names) == 2:
            return None
        source = laptop.stat_path("/Devices/laptop/videos/IMG_0001.MOV")["taken_source"]
        return f"kind:video taken:2019 lists {names}, expected both videos; taken_source is {source!r}"


run_case(find_violation)
