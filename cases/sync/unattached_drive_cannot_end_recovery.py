"""A portable drive ends the recovery that it has started, also on a device whose restore undid `volume add`.

Cause: a recovering device refused `volume add` before it read the drive's bundles.
--control restores nothing.
Found by: the review of the fixes for bundles.
"""

import shutil

from disk_support import IS_CONTROL, run_case, start_household, write_file


def find_violation():
    with start_household("home", "cabin") as (root, home, cabin):
        volume = {"path": str(root / "drive"), "name": "travel", "portable": True}
        cabin.call_api("POST", "sync/pause")
        cabin.stop_process()
        shutil.copytree(cabin.home, root / "backup")
        cabin.start_process()
        write_file(root / "drive/first")
        home.call_api("POST", "volumes", volume)
        for exporter, importer in (home, cabin), (cabin, home):
            exporter.run_cli("bundle", "export", "--force", root / "bundle")
            importer.run_cli("bundle", "import", root / "bundle")
        write_file(root / "drive/second")
        home.rescan_volumes()
        home.stop_process()
        if not IS_CONTROL:
            cabin.stop_process()
            shutil.rmtree(cabin.home)
            shutil.copytree(root / "backup", cabin.home)
            cabin.start_process()
            cabin.send_request("POST", "volumes", volume)
            home.start_process()
            home.rescan_volumes()
            home.stop_process()
        status, content = cabin.send_request("POST", "volumes", volume)
        if status != 200:
            return f"the drive with a complete bundle is refused: {status} {content[:300]}"


run_case(find_violation)
