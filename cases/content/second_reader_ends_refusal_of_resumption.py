"""Versions are never spliced.

A rewrite aborts a download. Before it resumes without If-Range, as rclone does, a second process with the same
User-Agent requests a range from byte 0. AbortedTransfers takes both for one player, and forgets the aborted response.
--control omits the second process's request.

Found by: the review of the refusal of resumed ranges, on d0cda543.
"""

# Expected failure: the resumed download has bytes of two versions

import urllib.error

from client_support import IS_CONTROL, open_content, require
from household import run_case, start_household

FILE_BYTES = 100_000_000
CHUNK_BYTES = 65_536
TREE_PATH = "/Devices/nas/media/film.bin"


def find_violation():
    with start_household("nas") as (root, nas):
        film_path = root / "media/film.bin"
        film_path.parent.mkdir()
        film_path.write_bytes(b"a" * FILE_BYTES)
        nas.add_volume(film_path.parent)
        with open_content(nas, TREE_PATH, {}) as response:
            received_bytes = len(response.read(CHUNK_BYTES))
            film_path.write_bytes(b"b" * FILE_BYTES)
            while chunk := response.read(CHUNK_BYTES):
                received_bytes += len(chunk)
        require(received_bytes < FILE_BYTES, "the rewrite did not abort the download")
        nas.rescan_volumes()
        if not IS_CONTROL:
            open_content(nas, TREE_PATH, {"Range": "bytes=0-9"}).close()
        try:
            with open_content(nas, TREE_PATH, {"Range": f"bytes={received_bytes}-"}) as response:
                if response.status == 206 and response.read(1) != b"a":
                    return "the resumed download has bytes of two versions"
        except urllib.error.HTTPError as error:
            require(error.code == 409, f"the range request returned {error.code}")


run_case(find_violation)
