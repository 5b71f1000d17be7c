"""`remote enable` maps the port on "a router with UPnP" and a public address (RTE1, docs/guides/away.md).

Trigger: the router answers the HTTP/1.1 requests with chunked transfer coding, which RFC 9112 section 7.1 and UPnP's
Device Architecture 1.1 require a client to decode. Where a chunk ends inside a tag or name, the command says that no
router answers. `--control` sends a Content-Length. In both, the first of its two services is disconnected.

Cause (confirmed in the source of portmapper 2.0.6): UpnpIgdHttpResponse takes all bytes after the header as the XML,
with the chunk sizes. RouterSession.discoverMappers then finds no service.
"""

from away_support import Internet
from network_support import IS_CONTROL, Fixture, run_case
from reports_support import IP_SERVICE, PPP_SERVICE, UpnpRouter, find_mapping_violation

CHUNK_BYTES = 256


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    services = (IP_SERVICE, False), (PPP_SERVICE, True)
    UpnpRouter(internet.home, services, chunk_bytes=0 if IS_CONTROL else CHUNK_BYTES)
    return find_mapping_violation(internet, internet.home.start_device("nas"))


run_case(find_violation)
