"""Once `.hometree` is deleted, a managed volume refuses every upload for good, and says that its drive is detached.

Promise (docs/uploads.md, docs/volumes.md, UPL5): 503 `owner_unreachable` means an unreachable host or a detached drive.
`volume accept` takes a disk that lacks its marker, and the same directory can be added with `--managed` again.

Trigger: a person deletes `.hometree`, for example to free the space of its versions. `volume list` and `status` show
the volume as managed and idle. `--control` deletes only `.hometree/versions`.

Cause (confirmed): the scanner writes the marker again but not `.hometree/managed`. Only VolumeRegistrar.adoptVolume
restores that, and it is not reached: an attached volume overlaps itself, and a removed one is "not empty".
"""
# Expected failure: expected volume accept or volume add to allow uploads again

import shutil
import time

from household import wait_until
from network_support import IS_CONTROL, run_case
from uploads_support import describe_response, require_webdav, send_webdav, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    for content in (b"first", b"second"):
        require_webdav(nas, "PUT", "photo.jpg", content)
    shutil.rmtree(root / (".hometree/versions" if IS_CONTROL else ".hometree"))
    time.sleep(3)
    addition = ["add", root, "--name", "store", "--managed"]
    for remedy in ([["rescan"]], [["accept", "store"]], [addition], [["remove", "store", "--yes"], addition]):
        response = send_webdav(nas, "PUT", "other.jpg", b"a photo")
        results = [nas.run_cli("volume", *arguments, check=False) for arguments in remedy]
        if wait_until(lambda: send_webdav(nas, "PUT", "other.jpg", b"a photo")[0] < 300, 3):
            return None
    return (
        f"expected volume accept or volume add to allow uploads again; they get {describe_response(*response)}"
        f", and the last command printed: {results[-1].stderr.strip()}"
    )


run_case(find_violation)
