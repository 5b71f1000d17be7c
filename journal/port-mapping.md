# Port mapping without a library

## The first choice

portmapper 2.0.6 speaks UPnP, NAT-PMP and PCP. It is no longer maintained, so its three dependencies are pinned at current releases. jUPnP needs Jetty 9 and has no NAT-PMP.
The library runs its threads only while mapping is enabled. Its search is slow, because it waits for each protocol's timeouts.

Mocks of PCP and UPnP, and Debian's miniupnpd 2.3.1, found two faults of the library:

- It renews a PCP mapping with a new nonce, which RFC 6887 makes a router refuse, so the public address was lost at the first renewal. The mapping is now deleted and created again, and PCP is tried last.
- It asks UPnP's IPv6 firewall for a pinhole to an IPv4 address. That service is now skipped.

miniupnpd was found and understood the requests, but maps nothing on a reserved public address. So no mapping on a real router has been tested.

## Problem

Ten scripts in `cases/away` then showed failures. Seven had their cause in the library or in how its exceptions were handled: it asks about 50 guessed addresses, dies with its only thread on an unusable IPv6 address,
cannot read chunked responses, discards SOAP faults, and hides the PCP nonce.

## Options

| Option | Result |
|---|---|
| Keep portmapper, and filter its results | On paper, it fixes the upstream router only. The nonce, the faults and the chunks are not reachable through its API |
| jUPnP, and own code for NAT-PMP and PCP | It needs Jetty 9, and replaces only two of the classes |
| Own clients | Chosen. They are more source than the wrapper was (about 830 lines instead of 112), and remove two libraries and their threads |

## Design

- The system names the default gateway: `/proc/net/route`, `GetIpForwardTable` or `netstat`. Only its datagrams are accepted, and only URLs with its address are fetched.
- NAT-PMP is asked first, because a closed port fails at once and its leases always end. A server that speaks only PCP answers that request with its own version. The method of an existing lease goes first.
- Each renewal discovers the router again, so that no session can go stale. That costs a UPnP router one search and about seven requests every 5 minutes.
- A lease is saved before its request, since the reply can be lost. It is forgotten when the router has removed it, or 20 minutes after the last request. A renewal writes nothing.
- UPnP deletes by external port, whoever holds it. So the entry's client is read first.
- A router that grants only permanent leases is refused. A permanent mapping would work, but would outlive a crashed device, and a later owner of its address would be exposed.
- UPnP's XML is searched with patterns. A parser would refuse the undeclared prefixes and bare ampersands that the library tolerated.

**Wrong guess.** `Connection: close` in a request does not keep `HttpURLConnection` from reusing the connection, and the device's process repeats no POST. A mock that closes without saying so failed 3 of 9 runs.
Each connection is now closed explicitly, and that mock waits for a reuse before it closes. In 150 rounds against it, all failed before, and all failed too when `disconnect` followed the closing of the stream; none fails now.

## What was tested

Mocks of the three protocols install mappings in a kernel NAT. miniupnpd 2.3.1 was discovered by NAT-PMP and UPnP, and decoded the requests of all three protocols except `AddPortMapping`, which is not sent to a router without an external address.
The Windows routing table was read under Wine, and that of macOS only from a sample. No real router has been tested.
