"""No process exits. docs/media.md: without vips, the JVM decodes images of up to one pixel per 8 bytes of
heap.

A page requests the thumbnails of six valid 48-megapixel lossless RGBA WebP images at once from a device with a 512
MB heap and no vips. The control requests them one at a time. Needs at least 3 processors. Cause:
JvmImages.MAX_SOURCE_PIXELS lets one decoder take half of the heap, while ThumbnailRenderer runs one per
RENDERING_BYTES (32 MB) of HeapShare.JOBS and reserves nothing from that pool.

Found by: the independent test of the design, on bf24f69.
"""


import concurrent.futures
import http.client
import os
import struct
import sys
import tempfile
from pathlib import Path

from household import run_case, start_household, wait_until


WIDTH, HEIGHT = 8000, 6000
IMAGE_COUNT = 6
CONCURRENCY = 1 if "--control" in sys.argv else IMAGE_COUNT


def encode_webp(gray_level):
    """Returns a lossless RGBA WebP image of one color: each of its five prefix codes has one symbol, so pixels
    take no bits.
    """
    fields = [(0x2F, 8), (WIDTH - 1, 14), (HEIGHT - 1, 14), (1, 1), (0, 3), (0, 3)]
    for symbol in (gray_level, gray_level, gray_level, 255, 0):
        fields += [(1, 1), (0, 1), (1, 1), (symbol, 8)]
    bits = bit_count = 0
    for value, width in fields:
        bits |= value << bit_count
        bit_count += width
    payload = bits.to_bytes(200_000, "little")  # The decoder refuses an expansion ratio above 2048.
    return b"RIFF" + struct.pack("<I", 12 + len(payload)) + b"WEBPVP8L" + struct.pack("<I", len(payload)) + payload


def link_programs_except_vips(target_directory):
    for directory in map(Path, os.get_exec_path()):
        for program in directory.glob("*"):
            if program.name != "vips" and not os.path.lexists(target_directory / program.name):
                (target_directory / program.name).symlink_to(program.absolute())


def request_thumbnail(device, index):
    try:
        return device.send_request("GET", "thumbnail", path=f"/Devices/nas/files/photo{index}.webp")[0]
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


def find_violation():
    with tempfile.TemporaryDirectory() as program_directory:
        link_programs_except_vips(Path(program_directory))
        os.environ["PATH"] = program_directory
        with start_household("nas") as (root, nas):
            (root / "files").mkdir()
            for index in range(IMAGE_COUNT):
                (root / f"files/photo{index}.webp").write_bytes(encode_webp(100 + index))
            nas.add_volume(root / "files")
            with concurrent.futures.ThreadPoolExecutor(CONCURRENCY) as executor:
                statuses = list(executor.map(lambda index: request_thumbnail(nas, index), range(IMAGE_COUNT)))
            if wait_until(lambda: nas.process.poll() is not None, 2):
                return (
                    f"the device exited with status {nas.process.returncode}: "
                    f"{nas.log_path.read_text().splitlines()[-1]}"
                )
            if not set(statuses) <= {200, 415}:
                return f"expected status 200 or 415 for each thumbnail, got {statuses}"


run_case(find_violation)
