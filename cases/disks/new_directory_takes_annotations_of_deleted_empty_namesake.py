"""An annotation never lands on an unrelated entry (A3).

Trigger: an empty directory with a note is deleted on one device, and another device gets a directory of that name,
with its own files, under another parent and within 10 minutes.
Cause (inferred): DirectoryMatcher.matchName needs only the name and the time, and ignores that the candidate has files.
--control gives the new directory another name.
"""
# Expected failure: expected no annotations on nas/photos/2024

from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import wait_for_comparisons


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        (root / "work/Taxes/2024").mkdir(parents=True)
        write_file(root / "work/Taxes/2023/return.pdf")
        write_file(root / "photos/2023/beach.jpg")
        laptop.add_volume(root / "work")
        nas.add_volume(root / "photos")
        laptop.run_cli("set", "/Devices/laptop/work/Taxes/2024", "note=put the receipts here", "hidden=true")
        wait_for_comparisons(nas, laptop)
        (root / "work/Taxes/2024").rmdir()
        wait_for_comparisons(nas, laptop)
        name = "2025" if IS_CONTROL else "2024"
        for index in range(20):
            write_file(root / f"photos/{name}/IMG_{index}.jpg")
        wait_for_comparisons(nas, laptop)
        if attributes := nas.stat_path(f"/Devices/nas/photos/{name}")["attributes"]:
            return (
                f"expected no annotations on nas/photos/{name}; got those of laptop/work/Taxes/2024, {attributes},"
                f" and kind:photo lists {len(nas.search_paths('kind:photo'))} of 21 photos"
            )
        if not laptop.list_missing():
            return "expected the annotations of the deleted directory to be listed as missing; the list is empty"


run_case(find_violation)
