"""A blocked disk makes only its own volume unavailable (VOL6), and editing needs nothing else (P2).

Trigger: `volume edit` of a volume whose share has stopped answering. Until the share returns, the device then saves no
edit, records no change of a healthy disk and applies none from a peer.
Cause (confirmed by a thread dump): AttachedVolumes.updateOptions calls Attachment.encodeValue in a transaction. Its
Path.toUri calls stat on the root, on the replica's apply thread.
--control omits `volume edit`.
"""
# Expected failure: expected a tag and new.txt on the healthy disk

import os
import signal
import subprocess

from client_support import require, start_cli
from disk_support import IS_CONTROL, enter_mount_namespace, run_case, start_household, write_file
from household import wait_until

# Longer than the 55 s for which a command may wait for a disk.
TIMEOUT_S = 70


def run_with_timeout(device, timeout_s, *arguments):
    """Returns the exit status of the command, or None if it does not end within `timeout_s`."""
    with start_cli(device, *arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            return process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            process.kill()


def list_states(device):
    return [volume["state"] for volume in device.call_api("GET", "volumes")["volumes"]]


def find_violation():
    with start_household("nas") as (root, nas):
        write_file(root / "branch/film.mkv")
        write_file(root / "documents/letter.txt")
        share = root / "share"
        share.mkdir()
        daemon = subprocess.Popen(["mergerfs", "-f", "-o", "cache.entry=0,cache.attr=0", root / "branch", share])
        try:
            require(wait_until(share.is_mount), "mergerfs did not mount the share")
            nas.add_volume(share)
            nas.add_volume(root / "documents")
            os.kill(daemon.pid, signal.SIGSTOP)
            require(wait_until(lambda: "unavailable" in list_states(nas)), "the share did not become unavailable")
            if not IS_CONTROL:
                run_with_timeout(nas, 5, "volume", "edit", "share", "--include-clutter")
            write_file(root / "documents/new.txt")
            status = run_with_timeout(nas, TIMEOUT_S, "tag", "add", "/Devices/nas/documents/letter.txt", "sent")
            wait_until(lambda: nas.find_entry("/Devices/nas/documents/new.txt"), 5)
            names = nas.list_names("/Devices/nas/documents")
        finally:
            daemon.kill()
            daemon.wait()
            subprocess.run(["umount", "--lazy", share], check=False)
        if status != 0 or "new.txt" not in names:
            outcome = f"did not end within {TIMEOUT_S} s" if status is None else f"exited with {status}"
            return f"expected a tag and new.txt on the healthy disk; tag add {outcome}, and the volume lists {names}"


enter_mount_namespace()
run_case(find_violation)
