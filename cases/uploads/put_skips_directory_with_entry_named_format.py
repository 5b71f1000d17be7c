"""`put` leaves out a whole directory that has a file or subdirectory named "format", and exits with 0.

Promise (docs/uploads.md, UPL2): `put` copies each argument, and skips only symbolic links, special files and hometree's
state directories. A file that it cannot upload gives exit status 1.

Trigger: an ordinary directory has an entry named "format", as many source trees do. On a file system that ignores
case, "Format" is enough. `put DIRECTORY TARGET && rm -r DIRECTORY` then deletes files that were never uploaded. The
only sign is a notice that calls the directory a state directory. `--control` names the entry "layout".

Cause (confirmed): LocalSources.addEntry calls StateDirectory.isInitialized, which only tests that the name exists. The
scanner's DirectoryTraits.isStateDirectory also checks the file's signature.
"""
# Expected failure: expected put to store ['Documents/letter.txt', 'Documents/thesis/chapter1.tex',

from network_support import IS_CONTROL, run_case
from phone_support import write_files
from uploads_support import VOLUME, list_disk_files, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    subdirectory_name = "layout" if IS_CONTROL else "format"
    contents_by_name = {
        "Documents/letter.txt": "a letter",
        "Documents/thesis/chapter1.tex": "the first chapter",
        "Documents/thesis/figures/plot.pdf": "a figure",
        f"Documents/thesis/{subdirectory_name}/style.sty": "the style",
    }
    write_files(fixture.root, contents_by_name)
    write_files(fixture.root / "Documents/state", {"format": (nas.home / "format").read_bytes(), "store": "private"})
    result = nas.run_cli("put", fixture.root / "Documents", VOLUME, check=False)
    stored_names = list_disk_files(root)
    if stored_names != sorted(contents_by_name):
        return (
            f"expected put to store {sorted(contents_by_name)}; "
            f"it exited with status {result.returncode} and stored {stored_names}"
        )


run_case(find_violation)
