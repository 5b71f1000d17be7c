"""The ZIP file of the page's Restore holds the files of the backup (BAK3, docs/backups.md#restoring).

Trigger: the backup has a video of 4 GiB or more. Its entry has a data descriptor with 8-byte sizes, but no ZIP64 field
in its local header, which APPNOTE 4.3.9.2 makes the condition for them. unzip, which reads the index, succeeds. bsdtar,
reading sequentially, fails with "ZIP compressed data is wrong size". The ZIP download of a folder has the field.
`--control` backs up 1 MiB. The case needs 4.1 GB of disk space.

Cause (confirmed in the code): RestoreEndpoints.writeEntry gives java.util.zip no size, unlike ArchiveWriter.
"""
# Expected failure: expected wedding.mov with a ZIP64 field in its local header

import contextlib
import struct

from network_support import IS_CONTROL, Fixture, run_case
from reports_support import start_backup

ZIP64_MIN_BYTES = 1 << 32
FILE_BYTES = 1 << 20 if IS_CONTROL else ZIP64_MIN_BYTES + 1
ZIP64_FIELD_ID = 1


def create_files(root):
    with open(root / "wedding.mov", "wb") as file:
        file.truncate(FILE_BYTES)


def find_violation(fixture: Fixture) -> str | None:
    host = start_backup(fixture, create_files, has_separate_host=True)
    with contextlib.closing(host.open_api_connection()) as connection:
        headers = {"Authorization": f"Bearer {host.api['token']}"}
        connection.request("GET", "/v1/backups/archive?path=/Devices/nas/docs", headers=headers)
        response = connection.getresponse()
        if response.status != 200:
            return f"expected an archive; got status {response.status}"
        name_length, extra_length = struct.unpack("<26xHH", response.read(30))
        name, extra = response.read(name_length), response.read(extra_length)
    field_ids = []
    while extra:
        field_id, length = struct.unpack_from("<HH", extra)
        field_ids.append(field_id)
        extra = extra[4 + length:]
    if name == b"wedding.mov" and (FILE_BYTES < ZIP64_MIN_BYTES or ZIP64_FIELD_ID in field_ids):
        return None
    return f"expected wedding.mov with a ZIP64 field in its local header; got {name} with the fields {field_ids}"


run_case(find_violation)
