"""An action applies to what was chosen, and `hidden` removes an entry from virtual folders.

Trigger: open /Album/Trip, a disk directory that is linked into an album, and press "Download". The ZIP has the
hidden files that the listing omits; the ZIP of /Album or of a selection, and `get /Album/Trip`, leave them out.
Cause: entry-actions.js passes only the ID, and archive.js (downloadArchive) requests the canonical /Devices path.
--control downloads /Album.
Found by: the independent test of the page.
"""

import zipfile

from household import start_household
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "media/Trip", {name: name for name in ["beach.txt", "private.txt"]})
        nas.add_volume(root / "media")
        nas.run_cli("set", "/Devices/nas/media/Trip/private.txt", "hidden=true")
        nas.run_cli("folder", "create", "/Album")
        nas.run_cli("folder", "link", "/Album", "/Devices/nas/media/Trip")
        (output_directory := root / "downloads").mkdir()
        with start_phone(root, nas) as browser:
            browser.send_devtools_command(
                "Browser.setDownloadBehavior", behavior="allow", downloadPath=str(output_directory)
            )
            path = "/Album" if IS_CONTROL else "/Album/Trip"
            browser.open_view("files", path=path)
            browser.wait_for_text(".details-content:not([inert]) h2", path.rsplit("/", 1)[1])
            browser.click_element(".details button", "Download")
            text = require_condition(lambda: browser.get_text("dialog[open], .toast"), "the dialog")
            if "ZIP" not in text:
                return f"the download of {path} failed: {text}"
            browser.click_element("dialog button.primary")
            [archive_path] = require_condition(lambda: list(output_directory.glob("*.zip")), "the download")
            if any(name.endswith("private.txt") for name in zipfile.ZipFile(archive_path).namelist()):
                return f"the ZIP of {path} has the hidden private.txt, which the page does not list"


run_phone_case(find_violation)
