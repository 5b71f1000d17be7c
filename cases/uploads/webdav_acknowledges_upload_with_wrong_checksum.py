"""A WebDAV upload's digests and length are checked, and a wrong one gets 400 (UPL4, docs/uploads.md#refusals).

Trigger: the body does not match its header, in one of three forms: ADLER32, the third algorithm that ownCloud defines
for OC-Checksum; Content-MD5 or Content-Digest on a form; or the X-Expected-Entity-Length of Apple's chunked PUT. Each
is acknowledged, and the damaged bytes are stored. `--control` sends the matching body.

Cause (confirmed in the code): WriteHeaders.verifyChecksums skips an algorithm that it does not know,
WebDavWriteEndpoints.receiveForm does not call it, and nothing reads X-Expected-Entity-Length.
"""
# Expected failure: expected a refusal

import base64
import hashlib
import zlib

from network_support import IS_CONTROL, Fixture, run_case
from reports_support import send_webdav, start_managed_volume

CONTENT = b"the whole content of a photo"
SENT_CONTENT = CONTENT if IS_CONTROL else CONTENT[:9]


def encode_form(name: str, content: bytes) -> bytes:
    header = f'--B\r\nContent-Disposition: form-data; name="file"; filename="{name}"\r\n\r\n'
    return header.encode() + content + b"\r\n--B--\r\n"


def find_violation(fixture: Fixture) -> str | None:
    nas, _ = start_managed_volume(fixture)
    form_digest = base64.b64encode(hashlib.sha256(encode_form("form.jpg", CONTENT)).digest()).decode()
    form_headers = {"Content-Type": "multipart/form-data; boundary=B", "Content-Digest": f"sha-256=:{form_digest}:"}
    statuses = {
        "OC-Checksum: ADLER32": send_webdav(
            nas, "PUT", "adler.jpg", SENT_CONTENT, {"OC-Checksum": f"ADLER32:{zlib.adler32(CONTENT):08x}"}
        ),
        "Content-Digest of a form": send_webdav(nas, "PUT", "", encode_form("form.jpg", SENT_CONTENT), form_headers),
        "X-Expected-Entity-Length": send_webdav(
            nas, "PUT", "chunked.jpg", iter([SENT_CONTENT]), {"X-Expected-Entity-Length": str(len(CONTENT))}
        ),
    }
    unexpected = {name: status for name, status in statuses.items() if status // 100 != (2 if IS_CONTROL else 4)}
    return f"expected {'success' if IS_CONTROL else 'a refusal'}; got {unexpected}" if unexpected else None


run_case(find_violation)
