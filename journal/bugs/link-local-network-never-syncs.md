# Devices with self-assigned addresses never met

**Found by** the independent test of networks, clocks and power.

**Symptom.** Two laptops on a cable without DHCP did not sync.

**Cause.** `LocalHosts` dropped all link-local addresses, although only those of IPv6 need a scope.

**Fix.** IPv4 ones are kept, after all others.

**Cost.** None measured.

**Test.** `LocalHostsTest.selfAssignedIpv4AddressComesLast`.
