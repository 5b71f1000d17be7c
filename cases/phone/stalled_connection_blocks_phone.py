"""A phone resumes its syncs and downloads once its device is reachable again.

Trigger: the connections go silent, without a reset, during a tree sync and a pin's download.
Cause: neither request had a timeout, and each held its lock. --control resets the connections.
Found by: the independent test of phones and the page.
"""

import os

from household import start_household, wait_until
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"trip/video.bin": os.urandom(5_000_000)})
        nas.add_volume(root / "docs")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            phone.pin_directory("/Devices/nas/docs/trip")
            write_files(root / "docs", {f"new/{os.urandom(100).hex()}": "" for _ in range(3000)})
            nas.rescan_volumes()
            phone.run_script(
                "const send = fetch; window.answeredUrls = '';"
                "window.fetch = async (url, options) => {"
                "  const response = await send(url, options); answeredUrls += url; return response; }"
            )
            phone.proxy.bytes_per_second = 20_000
            phone.connect_network()
            for operation in "offline/delta", "v1/content":
                require_condition(lambda: operation in phone.run_script("return answeredUrls"), operation)
            if not IS_CONTROL:
                phone.proxy.stall_connections()
            phone.disconnect_network()
            phone.proxy.bytes_per_second = None
            phone.connect_network()
            if not wait_until(lambda: "Ready for your trip" in phone.get_text("#readiness")):
                return f"60 s after the reconnection, the page shows {phone.get_text('#readiness')!r}"


run_phone_case(find_violation)
