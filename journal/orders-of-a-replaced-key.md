# The orders of a replaced recovery key

## Problem

Two requirements conflict. No later statement may drop an expulsion, and whoever finds a replaced key must not be able to order. Statements have no trustworthy time, so a device that has seen the replacement cannot tell the two kinds of order apart.

## Options

| Option | Result |
|---|---|
| Replace a key only after syncing with every member | Impossible while one is away, and an order can still cross the replacement |
| Count the orders of every key | A replaced key expels everyone, for good |
| Take the issuer's ordinary retirement as proof | It names no order. A finder of the key could void the statements of any retired device |
| Keep the order only on the devices that held it | The replacing device goes on serving the accomplice |
| The same, inside `addStatements` | Built first. The result then depended on the order of arrival, which `MembershipLogTest` forbids |
| Holders keep it, and sign an endorsement | Chosen |

## Design

A device that adopts a new key which does not repeat an order adds that order to its local one, and signs an `Endorsement`. Elsewhere the order counts while an endorser is active without it.
A thief with the old key and an active device can endorse a forged order. That ends with its retirement, and no order of the new key includes it, so it is no more than the retirements that the device could already make.

If the thief has retired every endorser, the devices that never held the order do not accept it. `status` on the holders therefore asks to repeat the expulsion with the new key.
