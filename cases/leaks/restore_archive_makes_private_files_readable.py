"""A restore gives files their permissions (BAK3, docs/backups.md#restoring), and other users read no copy (BAK5).

Trigger: the page's Restore downloads a ZIP file of a backup with a file of mode 0600 and a script of mode 0700.
unzip writes both as 0644, so every local user can read them and the script does not run. The ZIP download of a folder
keeps both modes. `--control` restores with the command line.

Cause (confirmed in the code): RestoreEndpoints.writeEntry uses java.util.zip, which stores no Unix mode, instead of
ArchiveWriter.
"""
# Expected failure: expected the modes {'taxes.txt': '0o600', 'report.sh': '0o700'}

from network_support import IS_CONTROL, Fixture, run_case
from reports_support import extract_restore_archive, start_backup

MODES_BY_NAME = {"taxes.txt": 0o600, "report.sh": 0o700}


def create_files(root):
    for name, mode in MODES_BY_NAME.items():
        (root / name).write_text(name)
        (root / name).chmod(mode)


def find_violation(fixture: Fixture) -> str | None:
    nas = start_backup(fixture, create_files)
    if IS_CONTROL:
        output_directory = fixture.root / "restored"
        nas.run_cli("backup", "restore", "/Devices/nas/docs", str(output_directory))
    else:
        output_directory = extract_restore_archive(fixture, nas)
    expected = {name: oct(mode) for name, mode in MODES_BY_NAME.items()}
    actual = {name: oct((output_directory / name).stat().st_mode & 0o777) for name in MODES_BY_NAME}
    return None if actual == expected else f"expected the modes {expected}; got {actual}"


run_case(find_violation)
