# Another device at a member's public address kept its files from opening

- **Found by** the independent test of access from away.
- **Symptom.** With a forwarded port in each of two homes, every read from the laptop in the second home timed out.
- **Cause.** A TCP connection marked the direct route as proven, although another device had accepted it. A proven route is not raced, so the dial-back never started.
- **Fix.** A route is proven after the TLS handshake, and only such a proof outlasts a failed dial.
- **Cost.** The first stream to a device that dialed the link also requests a dial-back if TCP and TLS together, instead of TCP alone, take more than 150 ms.
- **Test.** `cases/away/other_device_at_public_address_blocks_dial_back.py`.
