"""TRE7 and BAK1: a rule folder lists confirmed copies once, and a current backup copy is a confirmed copy.

Trigger: docs/guides/stolen-device.md is followed. The laptop is retired, `backup restore` writes its photos on a new
laptop and checks each against its SHA-256, and that directory becomes a volume. "Photos 2019" then lists every photo
twice, with suffixed names, for as long as the retired volume is in the tree. The guide does not say to remove it.

Cause (confirmed by the control): a file is grouped only by the fingerprint that its own device publishes after it was
nominated. The retired laptop never nominated these files, and the SHA-256 in the backup's catalog is not used for
CopyGroups. --control restores the photos before the theft, so that both laptops compare them.
"""
# Expected failure: /Photos 2019, 60 s after the restore: expected 5 photos

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from user_support import SOURCE, add_backup, start_laptop_and_nas

PHOTO_COUNT = 5


def find_violation(fixture):
    laptop, nas = start_laptop_and_nas(fixture, PHOTO_COUNT)
    nas.run_cli("folder", "create", "/Photos 2019", "--rule", "kind:photo taken:2019")
    add_backup(nas, SOURCE)
    replacement = fixture.start_device("replacement", nas)

    def retire_laptop():
        laptop.kill_process()
        nas.run_cli("device", "retire", "laptop")
        wait_for_convergence(nas, replacement)

    def has_expected_count():
        return len(replacement.list_names("/Photos 2019")) == PHOTO_COUNT

    if not IS_CONTROL:
        retire_laptop()
    replacement.run_cli("backup", "restore", SOURCE, fixture.root / "restored")
    replacement.add_volume(fixture.root / "restored")
    if IS_CONTROL:
        wait_until(has_expected_count)
        retire_laptop()
    if not wait_until(has_expected_count, 60):
        names = replacement.list_names("/Photos 2019")
        return f"/Photos 2019, 60 s after the restore: expected {PHOTO_COUNT} photos, got {len(names)}: {names[:2]} ..."


run_case(find_violation)
