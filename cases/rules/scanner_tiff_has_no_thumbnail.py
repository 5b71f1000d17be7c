"""A JPEG-compressed TIFF that names its scanner's maker has a thumbnail.

Promise: TIFF is decoded by `vips` or the JVM (docs/media.md). Trigger: the TIFF has a Make tag. `--control` omits
it. Cause: Rendering.renderRaw takes any TIFF with a Make tag for a raw file, JpegImage.findPreview returns a strip
that lacks the tables in JPEGTables, and the decoding failure does not fall back to renderPixels.

Found by: the independent test of everyday use, on bf24f69.
"""

# Expected failure: GET thumbnail returned

import json
import struct
import sys

from household import run_case, start_household

IS_CONTROL = "--control" in sys.argv
EDGE_PIXELS = 64
ASCII, SHORT, LONG, UNDEFINED = 2, 3, 4, 7


def encode_segment(marker, payload):
    return struct.pack(">BBH", 0xFF, marker, 2 + len(payload)) + payload


def encode_tiff():
    """Returns a uniformly grey image. Each 8 x 8 block is two zero bits: a DC difference of 0 and an end of block."""
    huffman_table = b"\x01" + bytes(16)
    tables = (
        b"\xff\xd8"
        + encode_segment(0xDB, b"\0" + b"\x01" * 64)
        + encode_segment(0xC4, b"\x00" + huffman_table)
        + encode_segment(0xC4, b"\x10" + huffman_table)
        + b"\xff\xd9"
    )
    strip = (
        b"\xff\xd8"
        + encode_segment(0xC0, struct.pack(">BHHBBBB", 8, EDGE_PIXELS, EDGE_PIXELS, 1, 1, 0x11, 0))
        + encode_segment(0xDA, b"\x01\x01\x00\x00\x3f\x00")
        + bytes((EDGE_PIXELS // 8) ** 2 // 4)
        + b"\xff\xd9"
    )
    data = (tables + strip).ljust(256, b"\0") + b"EPSON\0"
    fields = [
        (256, SHORT, 1, EDGE_PIXELS),
        (257, SHORT, 1, EDGE_PIXELS),
        (258, SHORT, 1, 8),
        (259, SHORT, 1, 7),
        (262, SHORT, 1, 1),
        (273, LONG, 1, 8 + len(tables)),
        (277, SHORT, 1, 1),
        (278, SHORT, 1, EDGE_PIXELS),
        (279, LONG, 1, len(strip)),
        (347, UNDEFINED, len(tables), 8),
    ]
    if not IS_CONTROL:
        fields.append((271, ASCII, 6, 8 + 256))
    directory = (
        struct.pack("<H", len(fields)) + b"".join(struct.pack("<HHII", *field) for field in sorted(fields)) + bytes(4)
    )
    return b"II*\0" + struct.pack("<I", 8 + len(data)) + data + directory


def find_violation():
    with start_household("laptop") as (root, laptop):
        (root / "scans").mkdir()
        (root / "scans/page.tif").write_bytes(encode_tiff())
        laptop.add_volume(root / "scans")
        status, content = laptop.send_request(
            "GET", "thumbnail", id=laptop.stat_path("/Devices/laptop/scans/page.tif")["id"]
        )
        return (
            None if status == 200 else f"GET thumbnail returned {status}, expected 200: {json.loads(content)['detail']}"
        )


run_case(find_violation)
