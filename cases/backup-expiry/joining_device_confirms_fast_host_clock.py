"""One wrong clock expires nothing (BAK4).

Trigger: the only device of a household backs up to a second disk, and its clock jumps a year ahead. Its versions stay,
until another device, whose clock is correct, joins. They are then deleted at the next expiry, here after a restart.
That needs the new device to sync before it publishes its date, so the case repeats the join.

Cause (inferred): PresencePublisher.publishIfChanged on the new device records the host's date as reached, so it remains
the reference date. Retention.isExpired takes the presence of a second device as a second clock that agrees.
"""
# Expected failure: expected the version from a minute ago to stay for 30 days
# Attempts: 8

import time

from backups_support import (
    DAY_S, add_vault, mark_time, require, restart_with_clock, restore_path, wait_for_backups, write_files,
)
from network_support import IS_CONTROL, run_case

SOURCE = "/Devices/desktop/docs"
FILES = {"thesis.txt": "the only good draft", "other.txt": "other"}
ATTEMPT_COUNT = 5


def find_violation(fixture):
    desktop = fixture.start_device("desktop")
    write_files(fixture.root / "docs", FILES)
    desktop.add_volume(fixture.root / "docs")
    add_vault(desktop, fixture.root / "vault")
    desktop.run_cli("backup", "add", SOURCE, "--to", "/Devices/desktop/vault")
    wait_for_backups(desktop)
    before_overwrite = mark_time()
    (fixture.root / "docs/thesis.txt").write_text("overwritten")
    wait_for_backups(desktop)
    restart_with_clock(0 if IS_CONTROL else 365 * DAY_S, desktop)
    wait_for_backups(desktop)
    require(restore_path(fixture, desktop, SOURCE, "--before", before_overwrite).files == FILES, "it expired earlier")

    for index in range(ATTEMPT_COUNT):
        laptop = fixture.start_device(f"laptop-{index}", desktop)
        desktop.kill_process()
        desktop.start_process()
        wait_for_backups(desktop, laptop)
        time.sleep(2)
        restore = restore_path(fixture, desktop, SOURCE, "--before", before_overwrite)
        if restore.files != FILES:
            return f"expected the version from a minute ago to stay for 30 days, got {restore}"
        laptop.kill_process()
        desktop.run_cli("device", "retire", laptop.name)


run_case(find_violation)
