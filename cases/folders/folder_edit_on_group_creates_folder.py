"""`folder edit` changes an existing virtual folder or fails, and a folder does not lose its entries.

FolderCommand.editFolder checks only that the path has some entry, and then sends PUT /v1/folders, which creates a
folder. On a derived group such as /Photos/2019 it prints "Changed" and creates an empty folder without a rule. That
folder takes the group's name on every device, so /Photos/2019 is empty and the photos move to a suffixed name.
--control edits /Photos instead.

Found by: the independent test of clients and connectors, on bf24f69.
"""

import os

from client_support import IS_CONTROL
from household import run_case, start_household


def find_violation():
    with start_household("laptop") as (root, laptop):
        volume = root / "media"
        volume.mkdir()
        (volume / "beach.jpg").write_text("photo")
        os.utime(volume / "beach.jpg", (1_560_000_000, 1_560_000_000))
        laptop.add_volume(volume)
        laptop.run_cli("folder", "create", "/Photos", "--rule", "ext:jpg", "--group-by", "year")
        arguments = ("/Photos", "--group-by", "year,month") if IS_CONTROL else ("/Photos/2019", "--group-by", "month")
        result = laptop.run_cli("folder", "edit", *arguments, check=False)
        if "beach.jpg" not in laptop.run_cli("ls", "-R", "/Photos/2019").stdout:
            return (
                f"folder edit exited {result.returncode} with {result.stdout.strip()!r}, "
                f"and the tree is {laptop.run_cli('ls', '-R', '/Photos').stdout.split()}"
            )


run_case(find_violation)
