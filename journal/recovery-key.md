# Expelling a stolen device

## Problem

A member that had not heard of a theft accepted the thief's retirements for good; see [the bug](bugs/stolen-device-retires-others.md). With relays, the thief no longer has to be in the house.
The thief holds a device key and can run a modified program: it can write records in any device's name, enrol further keys, and send notices that have no author.

## Options

Only the last was built. The others failed on paper, against the attacks that `MembershipLogTest` now runs.

| Option | Result |
|---|---|
| Void the retirement records whose author is the thief | Changes are not signed, so the thief names another author. An honest device that recorded a notice also became its author |
| Each order starts an epoch, and earlier retirements end | Also reverses an honest retirement that the issuer had not seen. Two orders need a winner, and the loser's expulsion is lost |
| An order that only names the thief | A key that the thief enrolled at an unreached member continues, and can enrol more as fast as a person expels them |
| `Household` verifies the orders | Trust in a key is local, and the tree must be a function of the records alone |
| Signed statements, and orders that list the members | Chosen |

## Design

Admissions and retirements are signed by the device that makes them. An order, signed by the key, has three sets: members, expelled devices and reversed statements. Orders combine by union, so there is no winner
and no clock. Once there is one, only its members and their invitees are recognised, and only their statements count. A retired member stays listed, or its own earlier retirements would be reversed.
An honest invitee of the stolen device that the issuer did not know is indistinguishable from the thief's, so it is retired until `device reinstate`.

The order travels in the hello, before the acceptor's verdict, because the device that must learn it may be refusing its bearer.

The records `retired:ID` only mirror the result, for the tree. A device corrects each at most once per change of its log. Without that bound, a device that has not confirmed the key would alternate with the others forever.

Retirements of earlier versions have no statement. An order reverses one by listing the device, which the issuer does if the thief wrote the record.

Without a key, the same order is stored unsigned and never sent.

## What stays order-dependent

A device keeps the first successor of a key that it sees. A deterministic choice would let whoever finds a replaced key try successors until one wins. Two people who replace one key at the same time therefore
split the devices, and `recovery-key confirm FINGERPRINT --replace FILE` joins them.

Between a theft and the order, a member still accepts the thief's retirement: it has received exactly what the owner's retirement of a stolen device sends.

## Tests

`MembershipLogTest` runs seeded thefts among five honest devices with up to five accomplices, forged keys and orders, an honest retirement and one or two concurrent orders, and requires equal logs and exactly the honest members.
`RecoveryKeyTest` runs the commands on connected devices.
