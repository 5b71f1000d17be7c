"""A ready pin has everything present, and a full cache disk fails no network read.

ThumbnailRenderer.renderThumbnail turns every IOException into UNSUPPORTED_MEDIA, also ENOSPC on its temporary file,
a decoder's timeout or a missing program. ContentService.copyPinnedThumbnail then pins "this version has no
thumbnail", and no pass retries it. A thumbnail pin made while the owner's state disk is full stays ready after
space is freed, and has no thumbnails offline. --control leaves the disk free. Needs ffmpeg.

Found by: the independent test of clients and connectors, on bf24f69.
"""

# Expected failure: the pin is ready 15 s after the owner's disk was freed, but offline the thumbnail gets

import time

from client_support import (
    IS_CONTROL,
    create_media_file,
    enter_mount_namespace,
    fill_disk,
    move_state_to_small_disk,
    require,
    stop_device,
    wait_for_ready_pins,
)
from household import run_case, start_household, wait_for_convergence


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop), move_state_to_small_disk(nas, root / "disk"):
        volume = root / "media"
        volume.mkdir()
        create_media_file(volume / "clip.mp4", "testsrc=duration=1", "-pix_fmt", "yuv420p")
        nas.add_volume(volume)
        wait_for_convergence(nas, laptop)
        video_id = laptop.stat_path("/Devices/nas/media/clip.mp4")["id"]
        if not IS_CONTROL:
            fill_disk(root / "disk/filler")
        laptop.run_cli("pin", "/Devices/nas/media", "--thumbnails", "--wait", check=False)
        (root / "disk/filler").unlink(missing_ok=True)
        require(
            nas.send_request("GET", "thumbnail", id=video_id)[0] == 200,
            "the owner cannot render the thumbnail with free space",
        )
        time.sleep(15)
        wait_for_ready_pins(laptop)
        stop_device(nas)
        status, _ = laptop.send_request("GET", "thumbnail", id=video_id)
        if status != 200:
            return f"the pin is ready 15 s after the owner's disk was freed, but offline the thumbnail gets {status}"


enter_mount_namespace()
run_case(find_violation)
