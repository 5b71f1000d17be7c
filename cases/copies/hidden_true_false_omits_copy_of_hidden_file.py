"""TRE5 and TRE7: `hidden:true,false` matches any of its values, and so every file; `show:copies` lists each copy.

Trigger: one of two copies is hidden. The other, which has no attribute, then matches neither `hidden:true` nor
`hidden:false`. `passport hidden:true,false show:copies` finds nothing, and neither does `copies:1 hidden:true,false
under:DIRECTORY`, the rule that docs/reports.md and the storage page use for the files that only one device holds.

Cause (confirmed by the control): FilterCompiler.compileLiteral compiles `hidden:true` for the file's own attribute, and
`hidden:false` as "no copy is hidden". The two are not complements, so their disjunction has a gap. --control gives the
two files different content.
"""
# Expected failure: expected ['/Devices/laptop/files/documents/passport.pdf'] for each rule

from core_support import IS_CONTROL, list_entries
from household import run_case, start_household, wait_until

VOLUME_PATH = "/Devices/laptop/files"
RULES = [
    "passport hidden:true,false",
    "passport hidden:true,false show:copies",
    f"copies:1 hidden:true,false under:{VOLUME_PATH}/documents",
]


def search_paths(device, rule):
    return [entry["path"] for entry in list_entries(device, "search", rule=rule)]


def find_violation():
    with start_household("laptop") as (root, laptop):
        for directory_name in "downloads", "documents":
            (root / "files" / directory_name).mkdir(parents=True)
        (root / "files/downloads/scan.pdf").write_text("other content" if IS_CONTROL else "content")
        (root / "files/documents/passport.pdf").write_text("content")
        laptop.add_volume(root / "files")
        if not wait_until(lambda: len(search_paths(laptop, "ext:pdf")) == (2 if IS_CONTROL else 1)):
            raise RuntimeError("the copies were not compared within 60 s")
        laptop.edit_entry(f"{VOLUME_PATH}/downloads/scan.pdf", set={"hidden": True})
        expected = [f"{VOLUME_PATH}/documents/passport.pdf"]
        actual_by_rule = {rule: search_paths(laptop, rule) for rule in RULES}
        if any(actual != expected for actual in actual_by_rule.values()):
            return f"expected {expected} for each rule, got {actual_by_rule}"


run_case(find_violation)
