"""`remote enable` maps the port on "a router with UPnP" and a public address (RTE1, docs/guides/away.md).

Trigger: the router answers a limited lease with error 725, OnlyPermanentLeasesSupported, as IGD:1 allows and MikroTik
routers do. A control point then repeats the request with a lease of 0. Instead the command fails
with the cause "(null)" and tells the user to enable UPnP. A refusal that names the lease also passes, because a
permanent mapping would outlive the 20 minutes of RTE3. `--control` accepts limited leases.

Cause (confirmed in the source of portmapper 2.0.6): PortMapperUpnpIgdPortMapper.oldMapPort discards the SOAP fault,
cannot send a lease of 0, and throws without a message, which RouterSession.mapPort prints.
"""

import re

from away_support import Internet
from network_support import IS_CONTROL, Fixture, run_case
from reports_support import UpnpRouter, find_mapping_violation


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    router = UpnpRouter(internet.home, has_only_permanent_leases=not IS_CONTROL)
    violation = find_mapping_violation(internet, internet.home.start_device("nas"))
    names_cause = violation and not IS_CONTROL and re.search(r"permanent|\blease", violation, re.IGNORECASE)
    if names_cause and router.mappings:
        return f"expected no open port after the refusal; got {router.mappings}"
    return None if names_cause else violation


run_case(find_violation)
