"""TRE5: `ext:` matches the extension, `tar.gz` included, and a search that tests an extension lists no directory.

Trigger: `find ext:tar.gz` beside a directory named `backup.tar.gz` and a text file whose display name ends in
`.tar.gz`. Both are listed, although `ext:gz` lists neither. Likewise, `ext:doc*` lists `my.documents.zip`.

Cause (confirmed by the control): TextValueParser.createExtension rewrites an extension with a dot or a wildcard to a
term such as `name:*.tar.gz`. Rule.parseSearch and FilterCompiler then treat it as a name term, which matches
directories and display names, and whose wildcard passes later dots. --control searches for `ext:gz` and `ext:docx`.
"""
# Expected failure: expected [['source.tar.gz'], ['letter.docx']]

import sys

from household import run_case, start_household

RULES = ["ext:gz", "ext:docx"] if "--control" in sys.argv else ["ext:tar.gz", "ext:doc*"]


def search_disk_names(device, rule):
    entries = device.call_api("GET", "search", rule=rule)["entries"]
    return sorted(entry["path"].rpartition("/")[2] for entry in entries)


def find_violation():
    with start_household("laptop") as (root, laptop):
        volume = root / "files"
        (volume / "backup.tar.gz").mkdir(parents=True)
        for name in "source.tar.gz", "notes.txt", "letter.docx", "my.documents.zip":
            (volume / name).write_text(name)
        laptop.add_volume(volume)
        laptop.edit_entry("/Devices/laptop/files/notes.txt", set={"display_name": "About source.tar.gz"})
        expected = [["source.tar.gz"], ["letter.docx"]]
        actual = [search_disk_names(laptop, rule) for rule in RULES]
        if actual != expected:
            return f"searches for {RULES}: expected {expected}, got {actual}"


run_case(find_violation)
