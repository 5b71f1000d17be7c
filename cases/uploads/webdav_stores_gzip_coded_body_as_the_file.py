"""An acknowledged upload is read back with the bytes of the file (UPL1, docs/uploads.md#camera-apps).

Trigger: a PUT with "Content-Encoding: gzip". RFC 9110 lets a server decode it or answer 415 (section 15.5.16).
It gets 201, and the file holds the compressed bytes, which a GET returns without Content-Encoding. Few clients
compress requests. `--control` sends the plain content.

Cause (confirmed in the code): WebDavWriteEndpoints.putFile does not read Content-Encoding.
"""
# Expected failure: expected the text or 415

import gzip

from network_support import IS_CONTROL, Fixture, run_case
from reports_support import send_webdav, start_managed_volume

CONTENT = b"a line of a letter\n" * 50


def find_violation(fixture: Fixture) -> str | None:
    nas, root = start_managed_volume(fixture)
    body, headers = (CONTENT, {}) if IS_CONTROL else (gzip.compress(CONTENT), {"Content-Encoding": "gzip"})
    status = send_webdav(nas, "PUT", "letter.txt", body, headers)
    if status // 100 == 4 and not IS_CONTROL:
        return None
    stored = (root / "letter.txt").read_bytes() if status // 100 == 2 else b""
    return None if stored == CONTENT else f"expected the text or 415; got {status} and a file with {stored[:4]}"


run_case(find_violation)
