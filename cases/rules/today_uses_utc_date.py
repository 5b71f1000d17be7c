"""Rules match in the household's time zone, so `modified:today` lists a file that was saved a moment ago.

PresencePublisher.publishIfChanged publishes LocalDate.now(UTC), and rules read that date as a date in the
household's zone. With correct clocks in Los Angeles, from 16:00 or 17:00 until midnight `today` is empty and
`yesterday` lists today's files; on a Sunday or a month's last evening, `this-week` and `this-month` are empty too.
libfaketime only selects the time of day: both devices agree on Sunday 31 January 2027, 19:00 local time.
`--control` uses 11:00 of the same day.

Found by: the independent test of networks, clocks and power, on bf24f69.
"""

import datetime
import os
import time

from household import wait_for_convergence
from network_support import IS_CONTROL, run_case

PACIFIC_STANDARD_TIME = datetime.timezone(datetime.timedelta(hours=-8))
EXPECTED_NAMES = {
    "today": ["today.txt"],
    "yesterday": ["yesterday.txt"],
    "this-week": ["today.txt", "yesterday.txt"],
    "this-month": ["today.txt", "yesterday.txt"],
}


def find_violation(fixture):
    os.environ["TZ"] = "America/Los_Angeles"
    now_s = datetime.datetime(2027, 1, 31, 11 if IS_CONTROL else 19, tzinfo=PACIFIC_STANDARD_TIME).timestamp()
    clock_offset_s = now_s - time.time()
    laptop = fixture.start_device("laptop", clock_offset_s=clock_offset_s)
    nas = fixture.start_device("nas", laptop, clock_offset_s=clock_offset_s)
    volume = fixture.root / "documents"
    volume.mkdir()
    for name, modified_s in (("today.txt", now_s), ("yesterday.txt", now_s - 86_400)):
        (volume / name).write_text(name)
        os.utime(volume / name, (modified_s, modified_s))
    laptop.add_volume(volume)
    time.sleep(6)  # Both devices publish their date.
    wait_for_convergence(laptop, nas)
    violations = []
    for period, expected in EXPECTED_NAMES.items():
        names = sorted(
            entry["name"] for entry in laptop.call_api("GET", "search", rule=f"modified:{period}")["entries"]
        )
        if names != expected:
            violations.append(f"modified:{period} lists {names}, expected {expected}")
    return "; ".join(violations)


run_case(find_violation)
