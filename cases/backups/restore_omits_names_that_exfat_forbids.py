"""A restore writes every file that has an intact copy, and names each one that is not as it was (BAK3).

Trigger: the output directory is on exFAT, which forbids ":". Those files and directories were left out.
The same run checks that an empty --before, as from an unset shell variable, does not restore the present.

Cause: BackupRestore replaced forbidden characters only on Windows. --control restores onto the default file system.
"""

from backups_support import SOURCE, VAULT, read_files, restore_path, start_laptop_and_nas, wait_for_backups
from drive_support import mount_exfat_image
from network_support import IS_CONTROL, run_case

FILES = {"notes 18:30.txt": "notes", "re: taxes/return.txt": "the return", "letter.txt": "a letter"}


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, FILES)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    refusal = restore_path(fixture, nas, SOURCE, "--before", "")
    if refusal.status == 0 or refusal.files:
        return f"expected the refusal of an empty --before, got {refusal}"

    output_directory = (fixture.root if IS_CONTROL else mount_exfat_image(fixture)) / "restored"
    expected_files = {path if IS_CONTROL else path.replace(":", "\uff1a"): text for path, text in FILES.items()}
    expected = (0, 0, expected_files) if IS_CONTROL else (3, 2, expected_files)
    for _ in range(2):
        result = nas.run_cli("backup", "restore", SOURCE, output_directory, check=False)
        actual = (result.returncode, result.stderr.count("forbids its name"), read_files(output_directory))
        if actual != expected:
            return f"expected the status, count of notices and files {expected}, got {actual}: {result.stderr}"


run_case(find_violation)
