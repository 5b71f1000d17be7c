#!/usr/bin/env python3
"""Shows without a build that checks can fail: alters events of the histories that run_all.py has written.

Exits with status 1 if a check reports no further violation.
"""

import argparse
import json
import sys
from pathlib import Path

import away_check
import backup_check
import checks
import drive_check
import index_check
import phone_check
import store_check
from history import select_events

FAILURE = {"error": "internal_error", "detail": "altered"}
# The scenario, its check, the kind of the altered events, and their new fields.
ALTERATIONS = [
    ("phone", checks.check_survival, "final", {"steps": {}}),
    ("phone", checks.check_prefixes, "list", {"steps": {"nas": [9, list(range(9))]}}),
    ("phone", phone_check.check_claims, "trip", {"bad_files": ["altered"]}),
    ("away", away_check.check_read_failures, "read", FAILURE),
    ("away", away_check.check_deadlines, "read", {"longest_wait": [0, 5]}),
    ("backup", backup_check.check_uploads, "final_entry", {"digest": "altered"}),
    ("backup", backup_check.check_backups, "restore", {"files": {}}),
    ("phone", checks.check_content, "read", {"is_exact": False}),
    ("phone", checks.check_convergence, "final", {"tree": {"/": "altered"}}),
    ("phone", phone_check.check_notes, "final_note", {"value": None, "losers": []}),
    ("phone", phone_check.check_availability, "list", {"entry_count": 0}),
    ("phone", phone_check.check_folders, "count", {"folder_count": -1}),
    ("phone", phone_check.check_scopes, "limited_final", {"tree": {"/": "altered"}}),
    ("index", index_check.check_errors, "list", FAILURE),
    ("store", store_check.check_repairs, "fault", {"problems": [["altered"]]}),
    ("backup", backup_check.check_refusals, "upload", FAILURE),
    ("drive", drive_check.check_copies, "copy", {**FAILURE, "is_required": True}),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory, results = parser.parse_args().output_directory, []
    for scenario, check, kind, fields in ALTERATIONS:
        lines = (output_directory / f"{scenario}.jsonl").read_text().splitlines()
        events = sorted(map(json.loads, lines), key=lambda event: event["start"])
        violations = set(check(events))
        for event in select_events(events, kind, error=None)[::2]:
            event.update(fields)
        results.append(bool(set(check(events)) - violations))
        print(f"{scenario} {check.__name__}: {'caught' if results[-1] else 'MISSED'}")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
