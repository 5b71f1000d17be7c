"""The report of files that have one copy lists hidden files, or says that it has omitted them.

Promise: `find copies:1` lists "The files that only one device or portable drive holds" (docs/reports.md).
docs/rules.md documents the omission of hidden files from rules, so a notice like the one for clutter also passes.
Trigger: the directory of the only copy has hidden=true. `--control` does not hide it. Cause:
FilterCompiler.createFilter adds hidden:false to every rule without a hidden: term, and nothing counts the omitted
matches.

Found by: the independent test of everyday use, on bf24f69.
"""

# Expected failure: expected will.pdf or a notice about hidden files

import sys

from household import run_case, start_household

IS_CONTROL = "--control" in sys.argv
RULE = "copies:1 under:/Devices/laptop/documents/Private"


def find_violation():
    with start_household("laptop") as (root, laptop):
        (root / "documents/Private").mkdir(parents=True)
        (root / "documents/Private/will.pdf").write_text("the only copy")
        laptop.add_volume(root / "documents")
        if not IS_CONTROL:
            laptop.run_cli("set", "/Devices/laptop/documents/Private", "hidden=true")
        result = laptop.run_cli("find", RULE)
        output = result.stdout + result.stderr
        if "will.pdf" in output or "hidden" in output:
            return None
        return f"find {RULE} prints {output!r}, expected will.pdf or a notice about hidden files"


run_case(find_violation)
