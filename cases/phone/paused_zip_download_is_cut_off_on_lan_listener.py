"""A slow reader never fails a read (CON3); a download of a single file may pause for a day.

Trigger: a phone stops reading a folder's ZIP file for 70 s, as when its user pauses the download. The device aborts the
response after 60 s, and an archive cannot be resumed. `--control` pauses for 5 s.

Cause (confirmed in the code): only ContentSender.transferBytes replaces HttpListener.TLS_IDLE_TIMEOUT. ArchiveEndpoints
does not.
"""
# Expected failure: expected the whole archive after a pause of 70 s

import contextlib
import http.client
import io
import os
import ssl
import time
import zipfile

from network_support import IS_CONTROL, Fixture, run_case
from phone_support import enable_lan_listener

PAUSE_S = 5 if IS_CONTROL else 70


def find_violation(fixture: Fixture) -> str | None:
    nas, content = fixture.start_device("nas"), os.urandom(40 << 20)
    (fixture.root / "trip").mkdir()
    (fixture.root / "trip/video.mov").write_bytes(content)
    nas.add_volume(fixture.root / "trip")
    port = enable_lan_listener(nas)
    token = nas.call_api("POST", "lan/clients", {"name": "phone"})["token"]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=30)) as connection:
        connection.request("GET", "/v1/archive?path=/Devices/nas/trip", headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        body = response.read(1 << 20)
        time.sleep(PAUSE_S)
        try:
            body += response.read()
        except (OSError, http.client.HTTPException) as error:
            return f"expected the whole archive after a pause of {PAUSE_S} s; got {error!r}"
    archive = zipfile.ZipFile(io.BytesIO(body))
    return None if content in map(archive.read, archive.namelist()) else "expected the video in the archive"


run_case(find_violation)
