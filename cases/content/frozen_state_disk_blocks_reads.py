"""Local and remote reads continue while every write to the state directory blocks.

Cause: each response created a file there, under a lock that all responses share, and so did the cache.
--control does not freeze the file system.
Found by: the independent test of promises.
"""

from household import wait_for_convergence
from network_support import IS_CONTROL, Fixture, run_case, run_command


def find_violation(fixture: Fixture) -> str | None:
    mount_point = fixture.create_file_system("state").mount_point
    nas = fixture.start_device("nas")
    desktop = fixture.start_device("desktop", nas, home=mount_point / "home")
    for device in (nas, desktop):
        volume_path = fixture.root / f"{device.name}-files"
        volume_path.mkdir()
        (volume_path / "letter.txt").write_text(device.name)
        device.add_volume(volume_path)
    wait_for_convergence(nas, desktop)
    if not mount_point.is_mount():
        raise RuntimeError(f"{mount_point} is not a mount point")
    if not IS_CONTROL:
        run_command("fsfreeze", "--freeze", mount_point)
        fixture.callback(run_command, "fsfreeze", "--unfreeze", mount_point)
    for name in ("desktop", "nas"):
        path = f"/Devices/{name}/{name}-files/letter.txt"
        try:
            status_code, content = desktop.send_request("GET", "content", timeout_s=30, path=path)
        except TimeoutError:
            return f"the read of {path} did not end within 30 s"
        if (status_code, content) != (200, name.encode()):
            return f"the read of {path} returned {status_code} {content!r}"
    return None


run_case(find_violation)
