"""After a restore of the state directory, a mount that was stopped with a signal shows an older tree than it has shown.

Promise (docs/cli.md#sessions, docs/promises.md#p3): commands keep their session token, and after a restore they fail
until the device has caught up, instead of showing an older tree.
Trigger: the laptop's mount lists a new file and ends by SIGTERM, as at a shutdown; Ctrl-C has the same effect. The
laptop's state directory is restored from an earlier backup while the NAS is off, and the tree is mounted again.
Cause: the token is saved only in Main.runCommand, after the command has returned. ShutdownSignal lets the JVM halt as
soon as MountCommand closes it, which is before that. A mount that is killed saves nothing either.
--control ends the mount with `fusermount3 -u`.
"""

import os
import shutil
import subprocess

from client_support import start_cli
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence, wait_until


def list_through_mount(device, mount_point):
    """Returns the names in the volume, or None if the mount or the listing is refused."""
    process = start_cli(device, "mount", mount_point, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        wait_until(lambda: process.poll() is not None or os.path.ismount(mount_point))
        return sorted(os.listdir(mount_point / "Devices/nas/documents"))
    except OSError:
        return None
    finally:
        if IS_CONTROL and os.path.ismount(mount_point):
            subprocess.run(["fusermount3", "-u", mount_point], check=True)
        else:
            process.terminate()
        process.wait()


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "documents/old.txt")
        nas.add_volume(root / "documents")
        wait_for_convergence(nas, laptop)
        laptop.stop_process()
        shutil.copytree(laptop.home, root / "backup")
        laptop.start_process()
        write_file(root / "documents/new.txt")
        nas.rescan_volumes()
        wait_for_convergence(nas, laptop)
        if (shown_names := list_through_mount(laptop, root / "mount")) != ["new.txt", "old.txt"]:
            raise RuntimeError(f"the first mount lists {shown_names}")
        nas.stop_process()
        laptop.stop_process()
        shutil.rmtree(laptop.home)
        shutil.copytree(root / "backup", laptop.home)
        laptop.start_process()
        if (names := list_through_mount(laptop, root / "mount")) not in (None, shown_names):
            return f"the mount went back to {names} after it had listed {shown_names}"


run_case(find_violation)
