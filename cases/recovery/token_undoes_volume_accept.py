#!/usr/bin/env python3
"""A client's token from before a restore undoes `volume accept`: the device refuses its tree and stops scanning again.

Promise (docs/scanning.md#one-writer-per-volume, docs/operations.md#after-a-restore): `volume accept` ends the wait for
good, and the loss and its end both survive restarts.

Trigger: a NAS is restored with all its witnesses while the laptop is off. The operator runs `volume accept`. After a
restart, a client that had seen a lost edit sends its session token. With --control that client sends no token.

Cause (read in the code): RollbackStatus.reportWitness takes a token for evidence of a new restore, even if its stream
ended before the recorded one, and openRestore clears the accepted volumes and the exhausted members.
"""

import contextlib
import http.client
import shutil
import signal
import urllib.parse

from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence, wait_until


def send_token(device, session_token):
    with contextlib.closing(http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc)) as connection:
        headers = {"Authorization": f"Bearer {device.api['token']}", "Hometree-Session": session_token}
        connection.request("GET", "/v1/list?path=/", headers=headers)
        connection.getresponse().read()


def get_volume_state(device):
    return device.call_api("GET", "status")["volumes"][0]["state"]


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "docs/old.txt")
        nas.add_volume(root / "docs")
        wait_for_convergence(nas, laptop)
        laptop.kill_process()
        nas.create_album("/Kept")
        nas.process.send_signal(signal.SIGSTOP)
        shutil.copytree(nas.home, root / "backup")
        nas.process.send_signal(signal.SIGCONT)
        nas.create_album("/Lost")
        session_token = nas.session_token

        nas.kill_process()
        for directory in nas.home, root / "state":
            shutil.rmtree(directory, ignore_errors=True)
        (root / "docs/.hometree/witness").unlink(missing_ok=True)
        shutil.copytree(root / "backup", nas.home)
        nas.start_process()
        if not wait_until(lambda: get_volume_state(nas) == "waiting"):
            raise RuntimeError("the NAS has not detected the restore")
        nas.run_cli("volume", "accept", "docs")
        nas.stop_process()
        nas.start_process()
        if not wait_until(lambda: get_volume_state(nas) == "idle"):
            raise RuntimeError("the volume is not scanned after the restart")

        if not IS_CONTROL:
            send_token(nas, session_token)
        write_file(root / "docs/new.txt")
        nas.send_request("POST", "volumes/rescan")
        status, content = nas.send_request("GET", "stat", path="/Devices/nas/docs/new.txt")
        if status != 200:
            return f"expected new.txt after `volume accept`; the volume is {get_volume_state(nas)}: {content[:200]}"
        return None


run_case(find_violation)
