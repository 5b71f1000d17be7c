"""A WebDAV client with the password from pairing uploads into its directory (UPL1, docs/uploads.md#camera-apps).

Trigger: the client sends its password only after a 401, as RFC 9110 section 11 describes, and writes the whole body
before it reads, like wget and Python's urllib. The Android library sardine-android also waits for a 401 by default.
Small files succeed. From 3 to 8 MB on, depending on socket buffers, the device ends the connection during the first
request, so the client never sees the challenge, and every retry fails. `--control` sends 1 MB instead of 25 MB.

Cause (confirmed in the code): Dispatcher discards only MAX_UNAUTHORIZED_DISCARD_BYTES, 2 MiB, and then closes the
connection with unread data, against RFC 9112 section 9.6.
"""
# Expected failure: expected 201 for 25000000 bytes

import os
import ssl
import urllib.request

from network_support import IS_CONTROL, Fixture, run_case
from phone_support import enable_lan_listener
from reports_support import MANAGED_URL, start_managed_volume

FILE_BYTES = 1_000_000 if IS_CONTROL else 25_000_000
ATTEMPT_COUNT = 3


def find_violation(fixture: Fixture) -> str | None:
    nas, root = start_managed_volume(fixture)
    url = f"https://127.0.0.1:{enable_lan_listener(nas)}{MANAGED_URL}/Ana/IMG_0001.dng"
    passwords = urllib.request.HTTPPasswordMgrWithDefaultRealm()
    client = nas.call_api("POST", "lan/clients", {"name": "phone", "upload": "/Devices/nas/store/Ana"})
    passwords.add_password(None, url, "ana", client["token"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}),
        urllib.request.HTTPSHandler(context=context),
        urllib.request.HTTPBasicAuthHandler(passwords),
    )
    content = os.urandom(FILE_BYTES)
    for _ in range(ATTEMPT_COUNT):
        try:
            opener.open(urllib.request.Request(url, content, method="PUT"), timeout=30).close()
        except OSError as error:
            failure = error
        else:
            return None if (root / "Ana/IMG_0001.dng").read_bytes() == content else "the stored file differs"
    return f"expected 201 for {FILE_BYTES} bytes; got {ATTEMPT_COUNT} failures, the last with {failure}"


run_case(find_violation)
