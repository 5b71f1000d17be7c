"""The page's Restore downloads a ZIP file with the intact files, in which NOT RESTORED.txt names each damaged one
(BAK3, docs/backups.md#restoring).

Trigger: one bit of a copy has flipped after its first megabyte, and no scrub has found that yet. The download breaks
off at that file, so the files after it and NOT RESTORED.txt are absent, and the ZIP file cannot be opened.

Cause (inferred): RestoreEndpoints.writeEntry catches a failure of openCopy, which verifies only the first block, but
not one of transferTo.
"""
# Expected failure: expected a ZIP file with the four intact files and NOT RESTORED.txt

import http.client
import io
import zipfile

from backups_support import SOURCE, VAULT, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case

FILES = {f"photo-{index}.txt": str(index) * (3 << 20) for index in range(5)}


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, FILES)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    laptop.kill_process()
    with open(next((fixture.root / "vault").rglob("photo-2.txt")), "r+b") as copy:
        copy.seek(100 if IS_CONTROL else 2 << 20)
        copy.write(b"3")

    expected = "a ZIP file with the four intact files and NOT RESTORED.txt"
    try:
        status, content = nas.send_request("GET", "backups/archive", path=SOURCE)
        archive = zipfile.ZipFile(io.BytesIO(content))
    except (http.client.HTTPException, OSError, zipfile.BadZipFile) as error:
        return f"expected {expected}, got {error!r}"
    texts = {name: archive.read(name).decode() for name in archive.namelist()}
    has_intact_files = all(texts.get(name) == text for name, text in FILES.items() if name != "photo-2.txt")
    if not has_intact_files or "photo-2.txt" not in texts.get("NOT RESTORED.txt", ""):
        return f"expected {expected}, got status {status} and {sorted(texts)}"


run_case(find_violation)
