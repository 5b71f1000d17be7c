"""docs/guides/stolen-device.md: "Run `hometree backup lost` for the files that are gone" (BAK6, CON6).

Trigger: a device has a ready pin of a laptop's photos, and that laptop is stolen and retired. On the pinning device,
`backup lost` says "Gone for good" of all of them, although `get` copies each there. Nothing names the pin, which holds
the last bytes, so a user who believes the message releases it.

Cause (confirmed by reading): LostFiles.isHeld considers only copies and backups, and BackupCommand.listLostFiles and
the page's createLostSection call the rest gone for good. --control adds no pin, so the files are really gone.
"""

from network_support import IS_CONTROL, run_case
from user_support import SOURCE, join_lines, start_laptop_and_nas


def find_violation(fixture):
    laptop, nas = start_laptop_and_nas(fixture)
    if not IS_CONTROL:
        nas.run_cli("pin", SOURCE, "--wait")
    laptop.kill_process()
    nas.run_cli("device", "retire", "laptop")
    report = nas.run_cli("backup", "lost", check=False)
    output = report.stdout + report.stderr
    nas.run_cli("get", SOURCE, fixture.root / "rescued", check=False)
    rescued_names = [
        path.name
        for path in (fixture.root / "rescued").glob("*.jpg")
        if path.read_bytes() == (fixture.root / "pictures" / path.name).read_bytes()
    ]
    if not rescued_names and output.count(".jpg") != 5:
        return f"backup lost: expected the 5 unreadable files, got {join_lines(output)!r}"
    if IS_CONTROL == bool(rescued_names):
        return f"get: expected {0 if IS_CONTROL else 5} files, got {len(rescued_names)}"
    # A listed file may carry a remark, such as that this device still holds its bytes.
    unqualified_names = [name for name in rescued_names if f"{SOURCE}/{name}" in report.stdout.splitlines()]
    if unqualified_names or "gone for good" in output.lower():
        return (
            f"backup lost: expected no claim that readable files are gone, got {join_lines(report.stderr)!r},"
            f" and get then copied {len(unqualified_names)} of them"
        )


run_case(find_violation)
