# Bypass links

## Problem

Routes assumed that a member which a chain reaches also syncs, so no link was dialed to it. Two things break that. A member with a full disk stores nothing, and so passes nothing on.
And a device that waits until every member has had nothing more to send must hear that from each, while a device that is away has one link.

## Options

None but the last was built.

| Option | Judgement |
|---|---|
| Link to every reachable member | A laptop that is away would hold a relayed link to each member, and probe each. One link was chosen for its idle cost |
| Relay "nothing more" through neighbors | Needs a freshness proof for third parties, and does nothing for the full disk |
| Forward batches that could not be stored | Does nothing for the wait, nor for a disk that blocks the apply thread |
| A full device says so in its status | A blocked one says nothing |
| Dial a link when it is needed | Chosen. One mechanism serves both |

A neighbor is stalled if it lacks changes of this device, has nothing queued to it, and its count of changes has not moved for 10 s. The device that holds the change notices, so an idle household dials nothing.
Only the members behind that neighbor are dialed. A neighbor in a long state transfer counts too, and passes nothing on either.

An ordinary relayed link would be closed by its other end as redundant, before any message could explain it. So the hello names the purpose, and the link stays out of the topology: no chain uses it, which also keeps tunnels out of tunnels.

## Cost

The need is polled every 2 to 10 s, so the first change crosses a full member 10 to 22 s after it was written, and later ones at once. That is computed from the intervals. The peer protocol has a new purpose of a connection.
