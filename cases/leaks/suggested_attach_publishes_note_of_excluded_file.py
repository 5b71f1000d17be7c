"""Only the host lists the annotations of an excluded file, and "no copy of the file gets them" (VOL9).

Trigger: a directory is excluded, and `missing attach --suggested` is run later for other missing files.
Cause (confirmed by reading): Suggestions treats an excluded entry as any missing one, and suggests a namesake or a copy
as unambiguous. MatchVetoes.isVetoed protects it only from the scanners.
--control excludes nothing.
"""
# Expected failure: expected the notes [None, 'sent'] on School/scan.pdf and New/letter.odt

from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import wait_for_comparisons

VOLUME_PATH = "/Devices/laptop/documents"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        for name in "Private/scan.pdf", "School/scan.pdf", "Old/letter.odt", "New/letter.odt":
            write_file(root / "documents" / name)
        laptop.add_volume(root / "documents")
        laptop.run_cli("set", f"{VOLUME_PATH}/Private/scan.pdf", "note=diagnosis")
        laptop.run_cli("set", f"{VOLUME_PATH}/Old/letter.odt", "note=sent")
        wait_for_comparisons(laptop, nas)
        if not IS_CONTROL:
            laptop.run_cli("volume", "exclude", f"{VOLUME_PATH}/Private")
        (root / "documents/Old/letter.odt").unlink()
        wait_for_comparisons(laptop, nas)
        laptop.run_cli("missing", "attach", "--suggested")
        wait_for_comparisons(laptop, nas)
        notes = [nas.get_note(f"{VOLUME_PATH}/{name}") for name in ("School/scan.pdf", "New/letter.odt")]
        if notes != [None, "sent"]:
            return f"expected the notes [None, 'sent'] on School/scan.pdf and New/letter.odt; nas shows {notes}"


run_case(find_violation)
