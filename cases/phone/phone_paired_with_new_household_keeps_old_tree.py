"""A paired phone shows its device's tree.

Trigger: the family starts over (`init` in a new state directory, with the same name and port), and pairs the
phone again with a new QR code. Online and with no banner, the phone lists the old household's files for good; only
"Offline" shows "The Hometree-Session token belongs to another household". Clearing the site's data is the only remedy.
Cause: an origin's pairings share the stored manifest. tree-sync.js (fetchManifest) always sends its coveringToken,
SessionTokens.decode answers 400, and nothing drops the manifest. --control omits the first pairing.
Found by: the independent test of the page.
"""

import contextlib
import shutil
import subprocess

from household import start_household, wait_until
from phone_support import HOST_NAME, IS_CONTROL, Phone, enable_lan_listener, run_phone_case, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "old-volume", {"old.txt": "old"})
        nas.add_volume(root / "old-volume")
        port = enable_lan_listener(nas)
        with contextlib.closing(Phone(root / "phone", nas, port)) as phone:
            if not IS_CONTROL:
                phone.start_browser()
                phone.pair_with_device()
                phone.stop_browser()
            nas.kill_process()
            shutil.rmtree(nas.home)
            nas.run_cli("init", "--name", "nas")
            nas.start_process()
            write_files(root / "new-volume", {"new.txt": "new"})
            nas.add_volume(root / "new-volume")
            nas.call_api("PUT", "lan", {"listen": f"127.0.0.1:{port}", "names": [HOST_NAME]})
            (authority_path := root / "new.crt").write_bytes(nas.send_request("GET", "lan/authority.crt")[1])
            database = f"sql:{phone.home_directory}/.pki/nssdb"
            command = ["certutil", "-A", "-d", database, "-n", "new", "-t", "C,,", "-i", authority_path]
            subprocess.run(command, check=True)
            phone.start_browser()
            phone.call_session("POST", "url", {"url": nas.call_api("POST", "lan/clients", {"name": "phone"})["url"]})
            phone.wait_for_text("main", "Devices")
            phone.open_view("files", path="/Devices/nas")
            if not wait_until(lambda: "new-volume" in phone.get_text(".entry"), 60):
                return f"after 60 s online /Devices/nas lists {phone.get_text('.entry')!r}, expected new-volume"


run_phone_case(find_violation)
