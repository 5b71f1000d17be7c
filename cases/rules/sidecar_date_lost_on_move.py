"""A photo keeps the date from its sidecar or name when it is moved or renamed, also if it has a lower-ranked embedded
date.

Promise: "A file keeps its date when it is renamed or moved away from its sidecar within the volume"
(docs/media.md). Trigger: the photos have an EXIF modification date, such as that of the scan. `--control` omits the
EXIF segment. Cause: CaptureDatePass.recordDate keeps the recorded external date only if the new reading has no date
at all.

Found by: the independent test of everyday use, on bf24f69.
"""

# Expected failure: has the date

import struct
import sys

from household import run_case, start_household

IS_CONTROL = "--control" in sys.argv
SIDECAR = (
    '<x:xmpmeta xmlns:x="adobe:ns:meta/"><rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">'
    '<rdf:Description rdf:about="" xmlns:exif="http://ns.adobe.com/exif/1.0/" '
    'exif:DateTimeOriginal="1985-06-14T12:00:00"/>'
    "</rdf:RDF></x:xmpmeta>"
)
MOVES = [("scan.jpg", "Wedding/scan.jpg", "1985-06-14"), ("IMG-20190614-WA0001.jpg", "party.jpg", "2019-06-14")]


def encode_jpeg():
    exif = b"Exif\0\0MM\0*\0\0\0\x08" + struct.pack(">HHHIII", 1, 0x0132, 2, 20, 26, 0) + b"2021:03:02 10:00:00\0"
    return b"\xff\xd8" + (b"" if IS_CONTROL else b"\xff\xe1" + struct.pack(">H", 2 + len(exif)) + exif) + b"\xff\xd9"


def get_capture_day(device, name):
    return device.stat_path(f"/Devices/laptop/pictures/{name}")["taken"][:10]


def find_violation():
    with start_household("laptop") as (root, laptop):
        directory = root / "pictures"
        (directory / "Wedding").mkdir(parents=True)
        (directory / "scan.xmp").write_text(SIDECAR)
        for old_name, _, _ in MOVES:
            (directory / old_name).write_bytes(encode_jpeg() + old_name.encode())
        laptop.add_volume(directory)

        violations = []
        for old_name, new_name, expected_day in MOVES:
            if get_capture_day(laptop, old_name) != expected_day:
                raise RuntimeError(f"{old_name} does not have the date {expected_day} before the move")
            (directory / old_name).rename(directory / new_name)
            laptop.rescan_volumes()
            if (actual_day := get_capture_day(laptop, new_name)) != expected_day:
                violations.append(f"{old_name} moved to {new_name} has the date {actual_day}, expected {expected_day}")
        return "; ".join(violations)


run_case(find_violation)
