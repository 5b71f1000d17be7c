"""One exFAT disk that two devices add under different names holds one copy of its files.

`--control` uses ext4.
"""

import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file
from household import wait_for_convergence, wait_until


def find_violation():
    with start_household("laptop", "desktop") as (root, laptop, desktop):
        image = root / "disk.img"
        subprocess.run(["truncate", "--size=32M", image], check=True)
        subprocess.run(["mkfs.ext4" if IS_CONTROL else "mkfs.exfat", image], check=True, capture_output=True)
        mount_arguments = ["-t", "ext4" if IS_CONTROL else "exfat-fuse", "-o", "loop", image]
        with mount_file_system(root / "photos", *mount_arguments) as disk:
            # The file is copied to the disk and then deleted from the laptop, which has compared both meanwhile.
            write_file(root / "import" / "wedding.raw")
            laptop.add_volume(root / "import")
            write_file(disk / "notes.txt")
            subprocess.run(["cp", "--preserve=timestamps", root / "import" / "wedding.raw", disk], check=True)
            laptop.add_volume(disk)
            if not wait_until(lambda: "wedding" in laptop.run_cli("duplicates").stdout):
                raise RuntimeError("the laptop did not compare its two copies")
            (root / "import" / "wedding.raw").unlink()
            laptop.wait_for_comparison()
            wait_for_convergence(laptop, desktop)
            laptop.stop_process()
        with mount_file_system(root / "backup", *mount_arguments) as disk:
            # exfat-fuse numbers the files in the order of their first use.
            (disk / "wedding.raw").stat()
            desktop.add_volume(disk)
            desktop.wait_for_comparison()
            if wait_until(lambda: not desktop.search_paths("wedding copies:1"), 15):
                report = desktop.run_cli("whereis", "/Devices/desktop/backup/wedding.raw").stdout
                return f"one file on one disk is reported as: {' '.join(report.split())}"


enter_mount_namespace()
run_case(find_violation)
