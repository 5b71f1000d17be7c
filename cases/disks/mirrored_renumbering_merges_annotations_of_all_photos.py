"""An annotation follows its file, and never lands on an unrelated one (A3).

Trigger: a photo is inserted into a numbered series, the later ones are renumbered, and `rsync -a` mirrors the directory
into a volume. Each name is replaced through a temporary file, and its former content appears at the next name.
Cause (inferred): ReplacedContentMatcher connects each replaced file with the new name of its content. Each of those is
a replaced file too, so the edges form one component of the whole series, of which an album lists only one member.
--control renumbers the files in the volume with `mv`.
"""
# Expected failure: expected 20 photos in the album, each with the tag of its content or name

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import list_tags, run_shell, wait_for_comparisons

PHOTO_COUNT = 20
TREE_PATH = "/Devices/nas/photos/Wedding"


def find_violation():
    with start_household("nas") as (root, nas):
        numbers = range(1, PHOTO_COUNT + 1)
        for number in numbers:
            write_file(root / f"source/Wedding/{number}.jpg", 20_000 + number, mtime=1_600_000_000 + 60 * number)
        run_shell("rsync -a source/ photos/", root)
        nas.add_volume(root / "photos")
        for number in numbers:
            nas.edit_entry(f"{TREE_PATH}/{number}.jpg", add_tags=[f"guest{number}"])
        nas.create_album("/Album", *(f"{TREE_PATH}/{number}.jpg" for number in numbers))
        wait_for_comparisons(nas)
        require(len(nas.list_names("/Album")) == PHOTO_COUNT, "the album is incomplete")

        directory = root / ("photos" if IS_CONTROL else "source") / "Wedding"
        for number in reversed(numbers):
            (directory / f"{number}.jpg").rename(directory / f"{number + 1}.jpg")
        if not IS_CONTROL:
            write_file(directory / "1.jpg", 30_000)
            run_shell("rsync -a --delete source/ photos/", root)
        wait_for_comparisons(nas)

        album_count = len(nas.list_names("/Album"))
        # A file may have the tag of its content or that of its name.
        foreign_tag_count = max(
            len(set(list_tags(nas, f"{TREE_PATH}/{number + 1}.jpg")) - {f"guest{number}", f"guest{number + 1}"})
            for number in numbers
        )
        if foreign_tag_count or album_count < PHOTO_COUNT:
            return (
                f"expected {PHOTO_COUNT} photos in the album, each with the tag of its content or name; got"
                f" {album_count}, and a photo with {foreign_tag_count} tags of unrelated photos"
            )


run_case(find_violation)
