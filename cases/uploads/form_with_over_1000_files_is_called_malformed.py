"""A form that is posted to a directory adds each file (UPL1, docs/uploads.md#camera-apps); no limit is documented.

Trigger: one form has 1,020 photos, as when an album is sent from iOS Shortcuts. The first 1,000 are stored, and the
answer is 400. `--control` sends 990.

Cause (inferred from the count): FormParts leaves Jetty's MultiPart.Parser at its default of 1,000 parts.
"""
# Expected failure: expected 200 and 1020 files

from network_support import IS_CONTROL, Fixture, run_case
from reports_support import send_webdav, start_managed_volume

FILE_COUNT = 990 if IS_CONTROL else 1020


def find_violation(fixture: Fixture) -> str | None:
    nas, root = start_managed_volume(fixture)
    form = "".join(
        f'--B\r\nContent-Disposition: form-data; name="file"; filename="IMG_{index}.jpg"\r\n\r\nphoto {index}\r\n'
        for index in range(FILE_COUNT)
    )
    headers = {"Content-Type": "multipart/form-data; boundary=B"}
    status = send_webdav(nas, "POST", "", f"{form}--B--\r\n".encode(), headers)
    stored_count = len(list(root.glob("IMG_*.jpg")))
    if (status, stored_count) == (200, FILE_COUNT):
        return None
    return f"expected 200 and {FILE_COUNT} files; got {status} and {stored_count} files"


run_case(find_violation)
