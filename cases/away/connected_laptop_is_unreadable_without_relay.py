"""A file opens over any direct link, whichever side dialed (RTE1).

Trigger: two cone NATs have let the relayed link become direct, and the relay then stops. The hotel's NAT maps each
local port to one public port of another number, as a carrier-grade NAT does. `status` says `connected` and changes
sync, but no read works. `--control` leaves the relay running.

Cause (inferred from the code): on a punched link, StreamDialer.connectDirectly punches each stream anew, and
HolePuncher.bindSocket needs a relay to observe the port unless the NAT preserves it. No stream can use the link.
"""

from away_support import Internet
from network_support import Fixture, run_case
from punch_support import find_violation_without_relay


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture, is_symmetric=False)
    return find_violation_without_relay(internet, internet.hotel)


run_case(find_violation)
