"""After an upgrade from 0.2.0 on a full XFS disk, every command says that the device is not running.

Promise: until the mirror fits, "the device lists but refuses writes" (CHANGELOG.md).
Cause: XFS adds the target of a rename before it removes the source. The entries of 0.2.0, with `lan.json`, fill the
state directory's inode, so renaming `reserve` needs a block. Deleting its 64 KB does not let XFS create a file.
The entries of `store/` may fill its inode too, and the reserve then cannot move there.
--control uses ext4.
Found by: the independent test of the release's procedures.
"""
import errno
import itertools
import os
import shutil
import subprocess

from core_support import create_volume, fill_disk, stop_process
from household import wait_until
from network_support import IS_CONTROL, run_case


def convert_to_released_layout(home):
    """Copies `home`, so that its directory has only ever held the entries of version 0.2.0."""
    source = home.rename(home.with_name("source"))
    shutil.copytree(source, home, ignore=shutil.ignore_patterns("store-mirror", "inode", "paused", "revocations"))
    shutil.rmtree(source)
    for path in (home / "index").iterdir():
        path.unlink()
    (home / "format").write_text("hometree state 3\n")
    os.truncate(home / "reserve", 64 << 10)


def fill_directory(directory):
    """Adds hard links to `directory`, on a full disk, until another entry would need a block."""
    try:
        for index in itertools.count():
            os.link(directory / "IDENTITY", directory / f"link{index}")
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def find_violation(fixture):
    file_system = fixture.create_file_system("disk", "ext4" if IS_CONTROL else "xfs")
    nas = fixture.start_device("nas", home=file_system.mount_point / "home")
    create_volume(nas, fixture.root / "files", ["tax.pdf"])
    nas.run_cli("lan", "enable", "--listen", "127.0.0.1:0")
    stop_process(nas)
    convert_to_released_layout(nas.home)
    fill_disk(file_system.mount_point)
    # Device.start_process would wait for api.json.
    command = ["./hometree", "serve", "--home", nas.home, "--listen", f"127.0.0.1:{nas.peer_port}", "--no-discovery"]
    for start_index in range(2):
        if start_index == 1:
            fill_disk(file_system.mount_point)
            fill_directory(nas.home / "store")
        with open(nas.log_path, "wb") as log:
            nas.process = subprocess.Popen(command, env=nas.environment, stdout=log, stderr=log)
        if not wait_until(lambda: "is running" in nas.log_path.read_text()):
            return f"serve does not start: {nas.log_path.read_text()[-300:]}"
        if not wait_until(lambda: nas.run_cli("ls", "/Devices/nas/files", check=False).returncode == 0, 20):
            return f"20 s after start {start_index}, ls fails: {nas.run_cli('ls', check=False).stderr.strip()}"
        stop_process(nas)


run_case(find_violation)
