"""After a restore, commands fail rather than show an older tree.

Main.runCommand calls CommandContext.saveSession when a command ends, and SessionFile.writeToken replaces the stored
token with that command's last one without merging them. A command that outlives others, such as `hometree cat FILE
| less` or an idle `hometree mount`, therefore replaces their newer token with its older one. After a restore, `ls`
then exits 0 with a tree older than one that it has already shown. --control lets the long command end before the
newer listing.

Found by: the independent test of clients and connectors, on bf24f69.
"""

# Expected failure: ls / showed Tax before the restore, and afterwards exits 0 with

import shutil
import subprocess

from client_support import IS_CONTROL, require, start_cli, stop_device
from household import run_case, start_household


def find_violation():
    with start_household("laptop") as (root, laptop):
        volume = root / "documents"
        volume.mkdir()
        (volume / "manual.txt").write_bytes(b"line\n" * 200_000)
        laptop.add_volume(volume)
        stop_device(laptop)
        shutil.copytree(laptop.home, root / "backup")
        laptop.start_process()

        pager_source = start_cli(laptop, "cat", "/Devices/laptop/documents/manual.txt", stdout=subprocess.PIPE)
        pager_source.stdout.read(100)
        if IS_CONTROL:
            pager_source.communicate()
        laptop.run_cli("folder", "create", "/Tax")
        require("Tax" in laptop.run_cli("ls", "/").stdout, "ls / does not show the new folder")
        if not IS_CONTROL:
            pager_source.communicate()

        stop_device(laptop)
        shutil.rmtree(laptop.home)
        shutil.copytree(root / "backup", laptop.home)
        laptop.start_process()
        listing = laptop.run_cli("ls", "/", check=False)
        if listing.returncode == 0 and "Tax" not in listing.stdout:
            return f"ls / showed Tax before the restore, and afterwards exits 0 with {listing.stdout.split()}"


run_case(find_violation)
