"""A form that is posted to a directory adds each of its files, or is refused (UPL1, docs/uploads.md#camera-apps).

Trigger: `curl -F photos=@a.jpg,b.jpg -F video=@c.mp4`. curl sends the files of one field as a nested multipart/mixed
part, which RFC 7578 section 4.3 asks receivers to support. The answer is 200, and only c.mp4 is stored.
`--control` gives each file a field of its own.

Cause (confirmed in the code): FormParts.Listener.onPartHeaders ignores every part without a file name, whatever its
Content-Type.
"""
# Expected failure: expected ['a.jpg', 'b.jpg', 'c.mp4'] or a refusal

from network_support import IS_CONTROL, Fixture, run_case, run_command
from reports_support import MANAGED_URL, start_managed_volume

NAMES = ["a.jpg", "b.jpg", "c.mp4"]


def find_violation(fixture: Fixture) -> str | None:
    nas, root = start_managed_volume(fixture)
    for name in NAMES:
        (fixture.root / name).write_text(name)
    fields = ["photos=@a.jpg", "photos=@b.jpg"] if IS_CONTROL else ["photos=@a.jpg,b.jpg"]
    status = run_command(
        *"curl --silent --noproxy * --output response.json --write-out %{http_code}".split(),
        *("--header", f"Authorization: Bearer {nas.api['token']}"),
        *(argument for field in [*fields, "video=@c.mp4"] for argument in ("--form", field)),
        f"{nas.api['url'].rstrip('/')}{MANAGED_URL}/",
        cwd=fixture.root,
    )
    stored_names = [name for name in NAMES if (root / name).exists()]
    if stored_names == NAMES or (status.startswith("4") and not IS_CONTROL):
        return None
    return f"expected {NAMES} or a refusal; got status {status} and only {stored_names}"


run_case(find_violation)
