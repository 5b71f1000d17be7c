"""After a restart on a full XFS disk, `serve` cannot write `api.json`, so every command says that it is not running.

Promise: on a full disk "listing works, also after a restart", and `reserve` lets `serve` write `api.json`, a
retirement or a revocation (docs/operations.md).
Cause: `StateDirectory.overwriteReserve` renames `reserve` to the new name, which a full XFS refuses with ENOSPC.
It then deletes the reserve, whose 64 KB are less than XFS needs to create `api.json.tmp` again or to write to it.
--control uses ext4.
Found by: the independent test of the store.
"""
import subprocess

from core_support import create_volume, fill_disk, stop_process
from household import wait_until
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    file_system = fixture.create_file_system("disk", "ext4" if IS_CONTROL else "xfs")
    nas = fixture.start_device("nas", home=file_system.mount_point / "home")
    create_volume(nas, fixture.root / "files", ["tax.pdf"])
    stop_process(nas)
    fill_disk(file_system.mount_point)
    # Device.start_process would wait for api.json.
    command = ["./hometree", "serve", "--home", nas.home, "--listen", f"127.0.0.1:{nas.peer_port}", "--no-discovery"]
    with open(nas.log_path, "wb") as log:
        nas.process = subprocess.Popen(command, env=nas.environment, stdout=log, stderr=log)
    if not wait_until(lambda: "is running" in nas.log_path.read_text()):
        return f"serve does not start: {nas.log_path.read_text()[-300:]}"
    if not wait_until(lambda: nas.run_cli("ls", "/Devices/nas/files", check=False).returncode == 0, 20):
        return f"20 s after the start, ls fails: {nas.run_cli('ls', '/', check=False).stderr.strip()}"


run_case(find_violation)
