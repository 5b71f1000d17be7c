"""Versions are never spliced.

A restart interrupts a download, the file is replaced, and the client requests the rest without If-Range, as `curl -C -`
does. AbortedTransfers must remember the response of the killed process, or it takes the range for a seek.
--control sends If-Range.

Found by: the developer of the content fixes.
"""

import urllib.error

from client_support import IS_CONTROL, open_content, require
from household import run_case, start_household

FILE_BYTES = 20_000_000
PREFIX_BYTES = 1000
TREE_PATH = "/Devices/nas/media/film.bin"


def find_violation():
    with start_household("nas") as (root, nas):
        film_path = root / "media/film.bin"
        film_path.parent.mkdir()
        film_path.write_bytes(b"a" * FILE_BYTES)
        nas.add_volume(film_path.parent)
        with open_content(nas, TREE_PATH, {}) as response:
            prefix = response.read(PREFIX_BYTES)
            validator = {"If-Range": response.headers["ETag"]} if IS_CONTROL else {}
            nas.kill_process()
        film_path.write_bytes(b"b" * FILE_BYTES)
        nas.start_process()
        nas.rescan_volumes()
        try:
            with open_content(nas, TREE_PATH, {"Range": f"bytes={PREFIX_BYTES}-", **validator}) as response:
                if response.status == 206 and response.read(PREFIX_BYTES) != prefix:
                    return "the resumed download has bytes of two versions"
        except urllib.error.HTTPError as error:
            require(error.code == 409, f"the range request returned {error.code}")


run_case(find_violation)
