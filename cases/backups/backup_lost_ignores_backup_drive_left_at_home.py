"""docs/guides/stolen-device.md: "Run `hometree backup lost` for the files that are gone" (BAK6).

Trigger: a laptop backs up to its own portable drive, which stays at home when the laptop is stolen. After the
retirement, `backup lost` lists every backed-up file and calls them "Gone for good". It does not name the drive, from
which `backup restore` returns all of them.

Cause (confirmed by the control): LostFiles.isHeld and BackupCopies ignore a drive whose last host is retired, also for
the remark about older versions, and the report has no class for files on such a drive. --control attaches the drive to
another device first.
"""
# Expected failure: expected no file, or the name of the drive

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from user_support import SOURCE, join_lines, require_condition, write_photos


def find_violation(fixture):
    desktop = fixture.start_device("desktop")
    laptop = fixture.start_device("laptop", desktop)
    write_photos(fixture.root / "pictures", 5)
    laptop.add_volume(fixture.root / "pictures")
    (fixture.root / "mount").mkdir()
    laptop.run_cli("volume", "add", fixture.root / "mount", "--name", "usbdisk", "--managed", "--portable")
    laptop.run_cli("backup", "add", SOURCE, "--to", "/Devices/usbdisk")
    laptop.run_cli("backup", "wait")
    wait_for_convergence(laptop, desktop)
    laptop.kill_process()
    drive = (fixture.root / "mount").rename(fixture.root / "drawer")
    desktop.run_cli("device", "retire", "laptop")

    def restore_photos():
        desktop.run_cli("volume", "add", drive, "--name", "usbdisk", "--managed", "--portable")
        output_directory = fixture.root / "restored"
        arguments = ["backup", "restore", SOURCE, output_directory]
        require_condition(
            wait_until(lambda: desktop.run_cli(*arguments, check=False).returncode == 0)
            and len(list(output_directory.iterdir())) == 5,
            "the drive does not restore the photos",
        )

    if IS_CONTROL:
        restore_photos()
    report = desktop.run_cli("backup", "lost", check=False)
    if not IS_CONTROL:
        restore_photos()
    if ".jpg" in report.stdout and "usbdisk" not in report.stdout + report.stderr:
        return (
            f"backup lost: expected no file, or the name of the drive, got {report.stdout.count('.jpg')} files and"
            f" {join_lines(report.stderr)!r}; the drive then restored all 5"
        )


run_case(find_violation)
