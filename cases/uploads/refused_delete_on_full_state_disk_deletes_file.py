"""A refused WebDAV request changes nothing, or says that its outcome is unknown.

The disk of the host's state directory is full. The host moves the file to the versions, fails to record that, and
answers 507 with "try again". A `PUT` replaces its target in the same way. `--control` leaves the disk free.
"""
import urllib.error
import urllib.request

from core_support import IS_CONTROL, create_volume
from network_support import run_case
from unscanned_support import exhaust_state_disk


def send_webdav(device, method, body=None):
    url = f"{device.api['url']}/dav/Devices/nas/family/letter.txt"
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {device.api['token']}"}, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.status, ""
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def find_violation(fixture):
    state_disk = fixture.create_file_system("disk", size_bytes=128 << 20)
    nas = fixture.start_device("nas", home=state_disk.mount_point / "home")
    file_id = create_volume(nas, fixture.root / "docs", ["other.txt"])["other.txt"]
    (family := fixture.root / "family").mkdir()
    nas.call_api("POST", "volumes", {"path": str(family), "name": "family", "managed": True})
    nas.rescan_volumes()
    assert send_webdav(nas, "PUT", b"Dear Jo")[0] == 201
    nas.rescan_volumes()
    if not IS_CONTROL:
        exhaust_state_disk(nas, state_disk.mount_point, file_id)

    status, problem = send_webdav(nas, "DELETE")
    if status >= 400 and "unknown" not in problem and not (family / "letter.txt").exists():
        return f"DELETE is refused with {problem}, but the file is gone"


run_case(find_violation)
