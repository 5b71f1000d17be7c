"""The page reports a photo as "already there" although the host has it only in the trash, and stores nothing.

Promise (docs/uploads.md#from-the-page, UPL1, UPL2): files go into the listed directory, except a photo or video that is
already in the upload directory. An acknowledged file is in the next listing.

Trigger: a photo is deleted on the host with a file manager or through Samba, which moves it to `.Trash-1000` or
`#recycle` in the managed volume. A person uploads it again from a computer's page, is told that it is already there,
and deletes the local file. Emptying the trash then deletes the last copy. `--control` deletes the photo permanently
before the upload.

Cause (confirmed): the page always sends `skip_known_media`, and KnownContent.indexFiles searches all of
Uploader.directory, which for a computer is the whole volume, including the trash directories that a managed volume
lists. A photo in another person's directory has the same effect.
"""
# Expected failure: expected Photos/wedding.jpg after the page showed '1 file already there /Devices/nas/store/Photos

import os
import shutil

from network_support import IS_CONTROL, run_case
from phone_support import require_condition, start_owner_browser, write_files
from uploads_support import VOLUME, list_disk_files, pick_file, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    photo = fixture.root / "camera/wedding.jpg"
    write_files(photo.parent, {photo.name: os.urandom(200_000)})
    nas.run_cli("put", photo, f"{VOLUME}/Photos")
    trash = root / ".Trash-1000"
    (trash / "files").mkdir(parents=True)
    (root / "Photos/wedding.jpg").rename(trash / "files/wedding.jpg")
    if IS_CONTROL:
        (trash / "files/wedding.jpg").unlink()
    nas.rescan_volumes()
    with start_owner_browser(fixture.root, nas) as browser:
        require_condition(lambda: not nas.get_status()["comparing"], "the end of hashing")
        browser.open_view("files", path=f"{VOLUME}/Photos")
        pick_file(browser, photo)
        browser.wait_for_text("#uploads", "Close")
        text = browser.get_text("#uploads")
    shutil.rmtree(trash)
    if (names := list_disk_files(root)) != ["Photos/wedding.jpg"]:
        return f"expected Photos/wedding.jpg after the page showed {text!r}; without the trash the volume has {names}"


run_case(find_violation)
