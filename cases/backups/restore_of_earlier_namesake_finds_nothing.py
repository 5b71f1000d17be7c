"""`backup restore --before` gives the file that a path had at that time (BAK3).

Trigger: a folder listed one "report.pdf". That file is deleted, and "report.pdf" and "Report.pdf" appear, which the
folder lists with suffixes. A restore of the former path at the former time found nothing. `--control` adds only one.

Cause: CatalogPath.resolve looked the name up in the present tree, and RestorePlan dropped every other file.
"""

from backups_support import VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups, write_files
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"a/report.pdf": "original"})
    laptop.run_cli("folder", "create", "/Papers", "--rule", "ext:pdf")
    laptop.run_cli("backup", "add", "/Papers", "--to", VAULT)
    wait_for_backups(laptop, nas)
    instant = mark_time()
    write_files(docs, {"b/report.pdf": "second", f"c/{'other' if IS_CONTROL else 'Report'}.pdf": "the third"})
    (docs / "a/report.pdf").unlink()
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, "/Papers/report.pdf", "--before", instant)
    if (restore.status, restore.files) != (0, {"report.pdf": "original"}):
        return f"expected the deleted report.pdf, got {restore}"


run_case(find_violation)
