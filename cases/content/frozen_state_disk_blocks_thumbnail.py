"""A thumbnail that needs a decoder's temporary file is refused while every write to the state directory blocks.

Cause: the decoder created that file without a timeout. --control does not freeze the file system.
Found by: the independent test of blocked disks.
"""

from network_support import IS_CONTROL, Fixture, run_case, run_command

PATH = "/Devices/nas/files/clip.mp4"


def find_violation(fixture: Fixture) -> str | None:
    mount_point = fixture.create_file_system("state").mount_point
    nas = fixture.start_device("nas", home=mount_point / "home")
    (fixture.root / "files").mkdir()
    run_command("ffmpeg", "-nostdin", "-f", "lavfi", "-i", "color=red:d=1", fixture.root / "files/clip.mp4")
    nas.add_volume(fixture.root / "files")
    if not mount_point.is_mount():
        raise RuntimeError(f"{mount_point} is not a mount point")
    if not IS_CONTROL:
        run_command("fsfreeze", "--freeze", mount_point)
        try:
            status_code, body = nas.send_request("GET", "thumbnail", timeout_s=30, path=PATH)
        except TimeoutError:
            return "the request did not end within 30 s"
        finally:
            run_command("fsfreeze", "--unfreeze", mount_point)
        if b"has not answered" not in body:
            return f"the request returned {status_code} {body[:300]!r}"
    status_code, body = nas.send_request("GET", "thumbnail", path=PATH)
    return None if status_code == 200 else f"with a working disk, the request returned {status_code} {body!r}"


run_case(find_violation)
