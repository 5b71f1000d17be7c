# Phones use any member, and a stolen member cannot pose as another

**Problem.** With the paired computer off, a phone synced nothing. And the household had one certificate authority whose key replicated, so a stolen member could pose as any local address.
Letting the page call more members would have made that worse, so both were designed together.

## Certificates

| Option | Why not |
|---|---|
| Replace the shared authority at each retirement | Tried earlier. It disconnects every phone and protects none: no page can remove a trusted certificate |
| One member holds the household's key and issues the others' certificates | `lan enable`, a new address and each renewal need that member to be on, and its theft exposes every phone |
| One constrained authority per member, all installed on each phone | A manual step per member and phone |
| The page authenticates members above TLS | Browsers offer no channel binding, so whoever has a valid certificate relays the challenge. The thief could also replace the page itself |
| **One authority per member, cross-signed per host** | Chosen |

A member with phones signs each other member's authority as an intermediate that is constrained to one host. That member sends these cross-certificates after a leaf that names only the requested host,
which it takes from the server name or the socket's address. With one leaf for all hosts, a new VPN address would invalidate the chain until the issuer is on again.
A phone's own device never depends on another.

An authority assigns a host to one member for good. Expiry would not do: an issuer can be off for months, and browsers check no revocation list of a private authority.
Reassigning and telling the page to avoid a retired member's hosts was the first design. It fails for a page with an old list, which sends one member's token to the next holder of its address.

A test found that the first version cross-signed the *shared* authority of a member that had not yet replaced it, which gave every holder of the old key that member's hosts.

## Tokens

Replicating a phone's token would let a thief use it after the retirement. Each member instead gets the digest of a token that is derived for it alone, and trusts such a record only from its author.
Only the paired device tells the page URLs and tokens. Another member can only remove entries, since it could otherwise name its own URL for a third.

## The page

The service worker forwards `members/HOST/...`. Calling the members directly needs `connect-src https:` in the page, and tokens in the URLs of videos and event streams.
Because a forwarded response has the page's origin, the worker sets the sandbox policy itself. The member is part of the URL, so the worker has no state and each tab chooses for itself.
Chromium's link downloads bypass the worker; a hidden frame does not.

Three cold starts of Chromium with the paired device stopped showed another member's new tag after 3.9, 2.9 and 2.3 s, on a small tree and a loaded machine.

**Not built: edits through a member that is behind.** They wait, as they do for a restored device. Such a member could take an edit whose entry and bases it has,
but its refusals could not be final, and the proof that an edit counts once assumes that every member covers the phone's session.

## What no design fixes

- **The shared key of earlier versions.** The thief and the NAS hold the same key, and the phone's browser trusts it, so no handshake distinguishes them. Only a person can change what a browser trusts.
- **The device that paired the phone.** It serves the page's code and knows its tokens. Its thief can send a page that shows anything under any member's name, whatever the certificates permit.

`StolenMemberTest` pins both, and the manual states the remedy.
