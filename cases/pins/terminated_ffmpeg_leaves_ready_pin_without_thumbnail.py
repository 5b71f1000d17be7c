"""A thumbnail pin is ready without the thumbnail of a video whose ffmpeg was terminated.

Promise (docs/media.md): "a killed decoder (503) leaves a thumbnail pin incomplete until a retry succeeds".
Trigger: the owner's ffmpeg gets SIGTERM while it decodes, as from a service manager or earlyoom.
Cause: LimitedProgramRunner recognises only the statuses 137 and 143. ffmpeg handles SIGTERM and SIGINT and exits with
255, which counts as an undecodable file. The pin stores that absence until its device restarts.
--control sends no signal.
"""

import contextlib
import os
import signal
import threading
from pathlib import Path

from client_support import create_media_file
from disk_support import IS_CONTROL, run_case, start_household
from household import wait_for_convergence, wait_until

VIDEO_COUNT = 3


def list_running_decoders(device):
    """Returns the process IDs of the ffmpeg children of `device` that have installed their SIGTERM handler."""
    process_ids = []
    for children_path in Path(f"/proc/{device.process.pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for process_id in children_path.read_text().split():
                lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
                status = {key: value.strip() for key, _, value in (line.partition(":") for line in lines)}
                if status["Name"] == "ffmpeg" and int(status["SigCgt"], 16) >> (signal.SIGTERM - 1) & 1:
                    process_ids.append(int(process_id))
    return process_ids


def terminate_decoders(device, stop_event):
    terminated_ids = set()
    while not stop_event.is_set() and len(terminated_ids) < VIDEO_COUNT:
        with contextlib.suppress(OSError):
            for process_id in set(list_running_decoders(device)) - terminated_ids:
                os.kill(process_id, signal.SIGTERM)
                terminated_ids.add(process_id)


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        (root / "videos").mkdir()
        for index in range(VIDEO_COUNT):
            options = ["-frames:v", str(index + 2), "-preset", "ultrafast"]
            create_media_file(root / f"videos/{index}.mp4", "testsrc2=s=3840x2160", *options)
        nas.add_volume(root / "videos")
        wait_for_convergence(nas, laptop)
        stop_event = threading.Event()
        if not IS_CONTROL:
            threading.Thread(target=terminate_decoders, args=(nas, stop_event), daemon=True).start()
        laptop.call_api("PUT", "pins", path="/Devices/nas/videos", thumbnails="true")
        is_ready = wait_until(lambda: laptop.call_api("GET", "pins")["ready"])
        stop_event.set()
        if not is_ready:
            return "the pin did not become ready within 60 s"
        nas.stop_process()
        missing_names = [
            entry["name"]
            for entry in laptop.list_entries("/Devices/nas/videos")
            if laptop.send_request("GET", "thumbnail", id=entry["id"])[0] != 200
        ]
        if missing_names:
            return f"the pin is ready without the thumbnails of {missing_names}"


run_case(find_violation)
