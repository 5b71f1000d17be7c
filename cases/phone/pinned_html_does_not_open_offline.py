"""PHO5, WEB1: offline, the page opens a pinned HTML file, which runs no script and has an opaque origin.

Trigger: the phone is offline. --control stays connected.
Cause: a frame with an empty `sandbox` attribute bypasses the service worker.
Found by: the independent test of clients and connectors.
"""

from household import start_household
from phone_support import ENTER_KEY, IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"trip/a.html": "<p>ticket</p><script>document.write('script')</script>"})
        nas.add_volume(root / "docs")
        with start_phone(root, nas) as phone:
            phone.pin_directory("/Devices/nas/docs/trip")
            phone.wait_for_text("#readiness", "Ready for your trip")
            if not IS_CONTROL:
                phone.disconnect_network()
            phone.select_entry("/Devices/nas/docs/trip/a.html")
            phone.run_script("document.addEventListener('load', ({ target }) => (target.isLoaded = true), true)")
            phone.type_keys("#entries", ENTER_KEY)
            require_condition(lambda: phone.run_script("return document.querySelector('iframe')?.isLoaded"), "the load")
            if phone.run_script("return document.querySelector('iframe').contentDocument !== null"):
                return "the preview has the origin of the page, expected an opaque one"
            phone.call_session("POST", "frame", {"id": 0})
            if (text := phone.get_text("body")) != "ticket":
                return f"the preview shows {text!r}, expected 'ticket'"


run_phone_case(find_violation)
