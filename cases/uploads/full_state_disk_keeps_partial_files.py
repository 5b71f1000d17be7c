"""When uploads fill the disk, their partial files stay and keep it full, and the refusal says that it is detached.

Promise (docs/uploads.md#refusals, UPL1, UPL5): a full disk gets 507 `storage_failure`, and no refusal leaves a part
of a file.

Trigger: the state directory and the managed volume are on one disk, as on a NAS with one disk, and it becomes full
while several uploads run. A plain `put` of more than fits does this in a few percent of runs; the case orders the
steps instead. `--control` puts the state directory on another disk.

Cause (inferred): Quotas.requireFreeSpace does not count other uploads, so they take the last byte. The scanner's commit
then fails and the volume becomes `failed`, for which AttachedVolumes.findManagedRoot returns null.
ManagedDirectory.openRoot reports that as a detached drive, so releaseStagedFile cannot delete the staged files. They
stay until the hourly cleanup or a restart.
"""
# Expected failure: expected only 201 or 507, and no partial file after 20 s
# Attempts: 8

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

from client_support import fill_disk
from household import wait_until
from network_support import IS_CONTROL, run_case
from uploads_support import describe_response, format_url, start_nas_on_one_disk

PART = b"x" * (1 << 20)
LARGE_COUNT, EMPTY_COUNT = 8, 150


def start_upload(fixture, device, name, first_part):
    connection = fixture.enter_context(contextlib.closing(device.open_api_connection()))
    connection.putrequest("PUT", format_url(name))
    connection.putheader("Authorization", f"Bearer {device.api['token']}")
    connection.putheader("Transfer-Encoding", "chunked")
    connection.endheaders()
    connection.send(encode_chunk(first_part) if first_part else b"")
    return connection


def encode_chunk(content):
    return b"%x\r\n%b\r\n" % (len(content), content)


def finish_upload(connection, last_part=b""):
    connection.send((encode_chunk(last_part) if last_part else b"") + encode_chunk(b""))
    response = connection.getresponse()
    return response.status, response.read()


def find_violation(fixture):
    nas, root, mount_point = start_nas_on_one_disk(fixture, has_separate_state=IS_CONTROL)

    def list_staged_sizes():
        with contextlib.suppress(FileNotFoundError):
            return [path.stat().st_size for path in root.glob(".hometree/staging/*")]
        return list_staged_sizes()

    large_uploads = [start_upload(fixture, nas, f"{index}.mov", PART) for index in range(LARGE_COUNT)]
    empty_uploads = [start_upload(fixture, nas, f"{index}.txt", b"") for index in range(EMPTY_COUNT)]
    wait_until(lambda: len(sizes := list_staged_sizes()) == LARGE_COUNT + EMPTY_COUNT and sum(sizes) == 8 << 20)
    fill_disk(mount_point / "filler")
    with contextlib.suppress(OSError):
        for index in range(10_000):
            (mount_point / f"filler{index}").write_bytes(b"x" * 4096)
    responses = []
    while empty_uploads and all(status < 300 for status, _ in responses):
        responses.append(finish_upload(empty_uploads.pop()))
    with ThreadPoolExecutor(LARGE_COUNT) as executor:
        responses += executor.map(lambda connection: finish_upload(connection, PART * 9), large_uploads)
    for connection in empty_uploads:
        connection.close()
    wait_until(lambda: not list_staged_sizes(), 20)
    staged_bytes = sum(list_staged_sizes())
    wrong_responses = [response for response in responses if response[0] not in (201, 507)]
    if staged_bytes or wrong_responses:
        return (
            f"expected only 201 or 507, and no partial file after 20 s; got {staged_bytes} bytes of partial files "
            f"and {[describe_response(*response) for response in wrong_responses[:1]]}"
        )
    os.unlink(mount_point / "filler")
    if not wait_until(lambda: finish_upload(start_upload(fixture, nas, "last.mov", PART))[0] < 300, 40):
        return "expected an upload to succeed after space was freed; it failed for 40 s"


run_case(find_violation)
