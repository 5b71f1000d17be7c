"""The suffixed name of a Live Photo's video later reads another video, although the first one is unchanged.

Promise: a suffixed name resolves to the same entry or to nothing.
Cause: the video had only the suffix of its photo, which resolved to whichever video was adjacent to that photo.
--control moves the photo to a directory without a video.
Found by: the independent test of the core, on bf24f69.
"""

from core_support import IS_CONTROL, list_entries
from household import run_case, start_household


def find_violation():
    with start_household("nas") as (root, nas):
        volume = root / "files"
        for path in ("phone/IMG_0001.jpg", "phone/IMG_0001.mov", "camcorder/IMG_0001.mov", "other/notes.txt"):
            (volume / path).parent.mkdir(parents=True, exist_ok=True)
            (volume / path).write_text(path)
        nas.add_volume(volume)
        nas.call_api("PUT", "folders", {"rule": "ext:jpg,mov"}, path="/Media")
        video_id = nas.stat_path("/Devices/nas/files/phone/IMG_0001.mov")["id"]
        name = next(entry["name"] for entry in list_entries(nas, path="/Media") if entry["id"] == video_id)
        (volume / "phone/IMG_0001.jpg").rename(volume / ("other" if IS_CONTROL else "camcorder") / "IMG_0001.jpg")
        nas.rescan_volumes()
        status, content = nas.send_request("GET", "content", path=f"/Media/{name}")
        if status != 404 and content != b"phone/IMG_0001.mov":
            return f"/Media/{name} named phone/IMG_0001.mov, and now returns {status} with {content}"


run_case(find_violation)
