"""A scanned photo whose sidecar has a UTC time before 1970 gets that date.

Promise: the date is "The capture time in an XMP sidecar" or that in "A Google Takeout JSON file" (docs/media.md).
Trigger: the year is 1965, so Takeout's timestamp is negative. `--control` uses 1975. Cause:
DateCollector.addUtcTime rejects all times below MIN_EPOCH_SECONDS, a guard against unset binary fields, also for
text in sidecars.

Found by: the independent test of everyday use, on bf24f69.
"""

# Expected failure: expected takeout.jpg and xmp.jpg

import calendar
import json
import sys

from household import run_case, start_household

YEAR = 1975 if "--control" in sys.argv else 1965
XMP_SIDECAR = (
    '<x:xmpmeta xmlns:x="adobe:ns:meta/"><rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">'
    f'<rdf:Description rdf:about="" xmlns:exif="http://ns.adobe.com/exif/1.0/" '
    f'exif:DateTimeOriginal="{YEAR}-06-14T12:00:00Z"/>'
    "</rdf:RDF></x:xmpmeta>"
)
TAKEOUT_SIDECAR = json.dumps({"photoTakenTime": {"timestamp": str(calendar.timegm((YEAR, 6, 14, 12, 0, 0)))}})


def find_violation():
    with start_household("laptop") as (root, laptop):
        (root / "pictures").mkdir()
        for name, suffix, sidecar in (("takeout.jpg", ".json", TAKEOUT_SIDECAR), ("xmp.jpg", ".xmp", XMP_SIDECAR)):
            (root / "pictures" / name).write_bytes(b"\xff\xd8\xff\xd9" + name.encode())
            (root / "pictures" / (name + suffix)).write_text(sidecar)
        laptop.add_volume(root / "pictures")
        names = [
            entry["name"] for entry in laptop.call_api("GET", "search", rule=f"kind:photo taken:{YEAR}")["entries"]
        ]
        return None if len(names) == 2 else f"kind:photo taken:{YEAR} lists {names}, expected takeout.jpg and xmp.jpg"


run_case(find_violation)
