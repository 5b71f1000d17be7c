"""The owner renders thumbnails, and a ready thumbnail pin has the thumbnail of every listed photo and video.

Derivations.loadThumbnail renders on the reading device whenever that device has the file in its cache, and does not
ask the owner if that fails. A laptop without ffmpeg therefore answers 415 for a video that it has read, although
the connected owner has ffmpeg. ContentService.copyPinnedThumbnail stores any 415 as "has no thumbnail", so `pin
--thumbnails` reports ready without it. --control does not read the video first. Needs ffmpeg.

Found by: the independent test of clients and connectors, on bf24f69.
"""

# Expected failure: with the owner connected, and

from client_support import (
    IS_CONTROL,
    create_media_file,
    require,
    restart_without_program,
    stop_device,
    wait_for_ready_pins,
)
from household import run_case, start_household, wait_for_convergence

VIDEO_PATH = "/Devices/nas/media/clip.mp4"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        restart_without_program(laptop, "ffmpeg", root / "bin")
        volume = root / "media"
        volume.mkdir()
        create_media_file(volume / "clip.mp4", "testsrc=duration=1", "-pix_fmt", "yuv420p")
        nas.add_volume(volume)
        wait_for_convergence(nas, laptop)
        video_id = laptop.stat_path(VIDEO_PATH)["id"]
        require(nas.send_request("GET", "thumbnail", id=video_id)[0] == 200, "the owner cannot render the thumbnail")
        if not IS_CONTROL:
            require(laptop.send_request("GET", "content", id=video_id)[0] == 200, "the laptop cannot read the video")
        online_status, online_body = laptop.send_request("GET", "thumbnail", id=video_id)
        laptop.call_api("PUT", "pins", path="/Devices/nas/media", thumbnails="true")
        wait_for_ready_pins(laptop)
        stop_device(nas)
        offline_status, _ = laptop.send_request("GET", "thumbnail", id=video_id)
        if (online_status, offline_status) != (200, 200):
            return (
                f"the thumbnail gets {online_status} with the owner connected, and "
                f"{offline_status} offline under a ready pin: {online_body[:300]}"
            )


run_case(find_violation)
