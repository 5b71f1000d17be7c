"""A restore that may lack files says so, and exits with status 3 (docs/backups.md).

Triggers: the time precedes the backup; the versions of that time have expired. Both must survive a restart of the host.
"""

import datetime
import time

from household import wait_for_convergence, wait_until
from network_support import run_case

DAY_S = 86_400
SOURCE = "/Devices/laptop/docs"


def mark_time():
    time.sleep(0.1)
    instant = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(0.1)
    return instant


def find_violation(fixture):
    laptop = fixture.start_device("laptop")
    nas = fixture.start_device("nas", laptop)
    docs, vault = fixture.root / "docs", fixture.root / "vault"
    docs.mkdir()
    vault.mkdir()
    for name in ("changed.txt", "kept.txt"):
        (docs / name).write_text("first")
    laptop.add_volume(docs)
    nas.run_cli("volume", "add", vault, "--name", "vault", "--managed")
    violations = []

    def overwrite_file(text):
        (docs / "changed.txt").write_text(text)
        laptop.rescan_volumes()
        wait_for_convergence(laptop, nas)

    def check_restore(name, instant, expected_status, expected_files):
        output_directory = fixture.root / name
        result = nas.run_cli("backup", "restore", SOURCE, output_directory, "--before", instant, check=False)
        files = {path.name: path.read_text() for path in output_directory.glob("*")}
        is_reported = "may be absent" in result.stderr
        if (result.returncode, files, is_reported) != (expected_status, expected_files, expected_status == 3):
            violations.append(f"the restore {name} exited with {result.returncode} and wrote {files}: {result.stderr}")

    before_backup = mark_time()
    overwrite_file("second")
    nas.run_cli("backup", "add", SOURCE, "--to", "/Devices/nas/vault", "--keep-days", "1")
    nas.run_cli("backup", "wait")
    before_overwrite = mark_time()
    overwrite_file("the third")
    nas.run_cli("backup", "wait")
    after_overwrite = mark_time()
    check_restore("before-backup", before_backup, 3, {"kept.txt": "first"})
    check_restore("retained", before_overwrite, 0, {"changed.txt": "second", "kept.txt": "first"})

    for device in (laptop, nas):
        device.kill_process()
        device.set_clock_offset(4 * DAY_S)
        device.start_process()
    wait_for_convergence(laptop, nas)
    if not wait_until(lambda: nas.call_api("GET", "backups")["backups"][0]["version_count"] == 0):
        raise RuntimeError("the version did not expire")
    nas.kill_process()
    nas.start_process()
    wait_for_convergence(laptop, nas)
    check_restore("expired", before_overwrite, 3, {"kept.txt": "first"})
    check_restore("current", after_overwrite, 0, {"changed.txt": "the third", "kept.txt": "first"})
    return "; ".join(violations)


run_case(find_violation)
