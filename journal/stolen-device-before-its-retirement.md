# What a stolen device can do before its retirement arrives

## Problem

Two limits are admitted. A member that has not heard of a theft accepts the thief's invitations and retirements. And a household that enabled phones on 0.3.0 shares one certificate key among its members until `lan enable --new-authority`.

## Options

All were examined on paper, and none was built.

| Option | Result |
|---|---|
| A member refuses the thief's statements | It has received the same bytes as from the owner of that device, so it would refuse the owner too |
| Admissions and retirements wait for a second member | The thief retires or outnumbers a household of two, and a lone device can no longer retire a stolen one |
| They need the recovery key once one is installed | Every invitation would need the file that is meant to be kept away, and today's commands would be refused |
| An ordinary retirement also retires the invitees that its issuer did not know | The thief's own retirement of the NAS then removes honest devices too. An order of the recovery key already does this, where it can be trusted |
| Replace a shared authority at every retirement | Each phone loses access until it installs a new certificate, and still trusts the old one. Only a person can remove that from the phone |

## Result

Neither can be closed by a device alone. The recovery key reverses the first afterwards, and its orders now [outlast the key's replacement](orders-of-a-replaced-key.md).
The time until a retirement arrives no longer [grows without end](bugs/new-relay-url-cuts-off-away-laptop.md) after a new relay URL.
