"""A pinned file opens offline.

Trigger: a file of a pinned album moves to another volume, and its owner stops. The link is cut inside the response
with its digest.
Cause: that failure counted as a file without a digest, so the stored bytes were deleted. --control cuts no link.
Found by: the review of the fixes for phones.
"""

import shutil
import time

from core_support import create_volume, link_files
from household import start_household, wait_for_convergence
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone

# The proxy cannot find one response inside TLS.
TRUNCATE_DIGEST_SCRIPT = """
const send = fetch;
window.fetch = (url, options) => {
  if (!url.includes('v1/digest')) return send(url, options);
  window.hasRequestedDigest = true;
  window.fetch = send;
  return arguments[0] ? new Response('{"sha256":') : send(url, options);
}
"""


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        file_ids = create_volume(laptop, root / "inbox", ["ticket.txt"])
        laptop.add_volume(root / "archive")
        laptop.call_api("PUT", "folders", {"rule": ""}, path="/Trip")
        link_files(laptop, "/Trip", file_ids["ticket.txt"])
        wait_for_convergence(nas, laptop)
        with start_phone(root, nas) as phone:
            phone.pin_directory("/Trip")
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()
            shutil.move(root / "inbox/ticket.txt", root / "archive")
            laptop.rescan_volumes()
            require_condition(lambda: laptop.stat_path("/Devices/laptop/archive/ticket.txt")["links"], "the match")
            laptop.call_api("POST", "digest", path="/Trip/ticket.txt")
            wait_for_convergence(nas, laptop)
            laptop.kill_process()
            phone.run_script(TRUNCATE_DIGEST_SCRIPT, not IS_CONTROL)
            for _ in range(2):
                start_millis = time.time() * 1000
                phone.connect_network()
                require_condition(lambda: phone.read_store("pins")[0]["syncMillis"] >= start_millis, "the pin's plan")
                require_condition(lambda: phone.run_script("return window.hasRequestedDigest"), "the digest request")
                phone.run_script("await navigator.locks.request('pins', () => null)")
                phone.disconnect_network()
            if (text := phone.read_text_preview("/Trip/ticket.txt")) != "ticket.txt":
                return f"the pinned file does not open: {text}"


run_phone_case(find_violation)
