"""Other users of the host cannot get at the copies of a backup (BAK5).

Trigger: none but a backup. While the host copies a file of mode 600, another user of the host reads it below
.hometree/staging, which has mode 755, and whose files have mode 644. The case needs root, to run a reader as that user.

Cause (inferred): ManagedDirectory.stageFile creates the directory and the file with the default permissions. Only
`Backups` is restricted, by createPrivateDirectory.
"""
# Expected failure: expected user 65534 to read no copy of a private file

import subprocess

from backups_support import SOURCE, VAULT, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case

OTHER_USER_ID = 65534
MARKER = "private-diary-entry"


def find_violation(fixture):
    files = {f"diary-{index}.txt": f"{MARKER} {index}\n" * 200_000 for index in range(20)}
    laptop, nas, docs = start_laptop_and_nas(fixture, files)
    for name in files:
        (docs / name).chmod(0o600)
    (fixture.root / "vault").chmod(0o755)
    laptop.rescan_volumes()
    if IS_CONTROL:
        laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
        wait_for_backups(laptop, nas)
    with subprocess.Popen(
        ["timeout", "15", "sh", "-c", f"until grep --recursive --files-with-matches {MARKER} .; do :; done"],
        cwd=fixture.root / "vault",
        user=OTHER_USER_ID,
        group=OTHER_USER_ID,
        extra_groups=[],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    ) as reader:
        laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
        wait_for_backups(laptop, nas)
        read_paths = reader.stdout.read().split()
    if read_paths:
        return f"expected user {OTHER_USER_ID} to read no copy of a private file, got {read_paths[0]}"


run_case(find_violation)
