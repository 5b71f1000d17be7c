"""A paired phone syncs until it is revoked (PHO2, PHO9, docs/phones.md); no end of a pairing is documented.

Trigger: plain use. The phone opens the page 200 and 399 days after its pairing, and again on day 401. The browser has
then dropped the cookie, so the phone no longer syncs until it is paired again on a computer. The clocks of the device
and the browser move together. `--control` makes the last visit on day 399.5.

Cause (confirmed in the code): only LoginEndpoints.redeemCode sets the cookie, with the Max-Age of 400 days that RFC
6265bis allows. No later response renews it.
"""
# Expected failure: expected a sync on day 401

import contextlib
import os
import time
import unittest.mock

from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case
from phone_support import Phone, enable_lan_listener

DAY_S = 86_400
VISIT_DAYS = 200, 399, 399.5 if IS_CONTROL else 401
SYNC_TIMEOUT_S = 20


def find_violation(fixture: Fixture) -> str | None:
    nas = fixture.start_device("nas", clock_offset_s=0)
    lan_port = enable_lan_listener(nas)
    clock_variables = {name: value for name, value in nas.environment.items() if "FAKE" in name or name == "LD_PRELOAD"}
    with unittest.mock.patch.dict(os.environ, clock_variables):
        phone = fixture.enter_context(contextlib.closing(Phone(fixture.root / "phone", nas, lan_port)))
    phone.start_browser()
    phone.pair_with_device()
    for day in VISIT_DAYS:
        phone.stop_browser()
        nas.set_clock_offset(day * DAY_S)
        start_millis = (time.time() + day * DAY_S) * 1000
        phone.start_browser()
        phone.load_page()
        if not wait_until(lambda: phone.read_store("state", "sync-millis")[0] >= start_millis, SYNC_TIMEOUT_S):
            return f"expected a sync on day {day}; got none, and the page says {phone.get_text('body')[:200]!r}"
    return None


run_case(find_violation)
