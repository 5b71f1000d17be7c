"""A phone's upload is stored outside its upload directory if that is renamed while the file is being sent.

Promise (docs/uploads.md#phones, UPL3, UPL1): a phone writes below its upload directory and nowhere else, and an
acknowledged file is in its next listing.

Trigger: a person renames or moves the upload directory on the host during one request of the page or of a form. The
host creates the old directory again and acknowledges the file there, where a limited phone cannot see it and its quota
does not count it. `--control` omits the rename.

Cause (confirmed): UploadAccess turns the directory's ID into a path when the request starts, Uploader carries only that
path, and ChangeGroup.renameEntry creates missing parents.
"""
# Expected failure: expected the file in "Ana's phone", or a refusal

from household import wait_until
from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, WebDavPhone, list_disk_files, send_request, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    phone = WebDavPhone(nas, upload=f"{VOLUME}/Ana")
    directory_name = "Ana" if IS_CONTROL else "Ana's phone"

    def generate_body():
        yield b"x" * 300_000
        if not wait_until(lambda: list(root.glob(".hometree/staging/*"))):
            raise RuntimeError("the upload did not start")
        (root / "Ana").rename(root / directory_name)
        nas.rescan_volumes()
        yield b"x" * 300_000

    status = send_request(phone, "PUT", f"/v1/uploads?directory={VOLUME}/Ana&name=video.mov", generate_body())[0]
    names = list_disk_files(root)
    if names != ([f"{directory_name}/video.mov"] if status == 200 else []) or (IS_CONTROL and status != 200):
        return f"expected the file in {directory_name!r}, or a refusal; got status {status} and {names}"


run_case(find_violation)
