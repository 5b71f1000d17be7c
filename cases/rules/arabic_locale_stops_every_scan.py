"""P4 and B11: each device indexes its disks, whatever its locale.

A device's JVM has the locale ar_EG. Every scan of a volume that has a file fails with "null; the scan will be retried",
so no file is ever listed. --control uses de_DE. The case sets the locale by an option: the launcher overrides LANG on
Linux, but on Windows and macOS the JVM takes it from the user's regional settings.

Cause: Sidecars formats a repetition count into a regular expression with "%d" in the default locale. That locale
writes other digits, so its class initializer throws.
"""

from core_support import IS_CONTROL, list_names, stop_process
from household import run_case, start_household, wait_until

LANGUAGE, COUNTRY = ("de", "DE") if IS_CONTROL else ("ar", "EG")


def find_violation():
    with start_household("laptop") as (root, laptop):
        stop_process(laptop)
        laptop.environment["HOMETREE_JAVA_OPTS"] += f" -Duser.language={LANGUAGE} -Duser.country={COUNTRY}"
        laptop.start_process()
        (root / "docs").mkdir()
        (root / "docs" / "letter.txt").write_text("a letter")
        laptop.call_api("POST", "volumes", {"path": str(root / "docs"), "name": "docs"})
        status, content = laptop.send_request("POST", "volumes/rescan")
        if not wait_until(lambda: list_names(laptop, "/Devices/laptop/docs"), 5):
            return f"no file is listed with the locale {LANGUAGE}_{COUNTRY}; the rescan returned {status}: {content}"


run_case(find_violation)
