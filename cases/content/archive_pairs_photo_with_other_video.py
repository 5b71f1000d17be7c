"""A ZIP archive of search results keeps each Live Photo's two files under one stem, and has extractable names.

ArchivePlan numbered each clashing name in order of arrival, without LivePhotos, Unicode normalization or
the limit of 255 bytes. `--control` downloads a rule folder with the same rule, whose names come from the tree.
"""

import io
import sys
import unicodedata
import zipfile

from household import run_case, start_household

RULE = "volume:photos"
LONG_NAME = "日" * 83 + ".txt"
PATHS = [
    "ann/IMG_0001.HEIC",
    "ann/IMG_0001.MOV",
    "bob/IMG_0001.JPG",
    "bob/IMG_0001.MOV",
    "ann/" + unicodedata.normalize("NFD", "École.txt"),
    "bob/" + unicodedata.normalize("NFC", "École.txt"),
    "ann/" + LONG_NAME,
    "bob/" + LONG_NAME,
]


def find_violation():
    with start_household("nas") as (root, nas):
        for path in PATHS:
            (root / "photos" / path).parent.mkdir(parents=True, exist_ok=True)
            (root / "photos" / path).write_text(path)
        nas.add_volume(root / "photos")
        nas.call_api("PUT", "folders", {"rule": RULE}, path="/All")
        ids = [entry["id"] for entry in nas.call_api("GET", "list", path="/All")["entries"]]
        selection = nas.call_api("POST", "archive/selections", {"ids": ids, "parent": "/All"})
        violations = []
        for query in [{"path": "/All"}] if "--control" in sys.argv else [selection, {"rule": RULE}]:
            archive = zipfile.ZipFile(io.BytesIO(nas.send_request("GET", "archive", **query)[1]))
            owners = {name: archive.read(name)[:3].decode() for name in archive.namelist()}
            label = next(iter(query))
            for name, owner in owners.items():
                stem, extension = name.rsplit(".", 1)
                if extension in ("HEIC", "JPG") and owners.get(f"{stem}.MOV") != owner:
                    violations.append(f"{label}: {name} is {owner}'s but {stem}.MOV is {owners.get(f'{stem}.MOV')}'s")
            if len({unicodedata.normalize("NFC", name) for name in owners}) < len(PATHS):
                violations.append(f"{label}: two members differ only in Unicode form")
            if any(len(name.encode()) > 255 for name in owners):
                violations.append(f"{label}: a member's name exceeds 255 bytes")
        return "; ".join(violations)


run_case(find_violation)
