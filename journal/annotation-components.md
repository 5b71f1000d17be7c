# Annotation components

## Problem

Version 0.1.0 copied a moved file's annotations to its new ID, and decided by comparing values whether a copy was still due.
That is wrong whenever a value repeats or leaves the history. Annotate, move, edit, move again and restart: the first note
won and a removed tag returned. The store that `ReleasedMovesTest` opens reproduced this at its first start while the copying
code was still present. A first annotation written offline during a move ended on a bare tombstone, visible nowhere.

## Decision

Annotations stay under their ID. Scanners write undirected edges, and readers take the winner over the whole component
(`docs/identity.md`). No machine writes a value, so no machine can revert one.

`AnnotationOrderTest` runs the production writer on 4 devices with skewed clocks, one change per batch, delivered in random
order. Each rule was removed in turn:

| Variant | Failing seeds of 1,000 |
|---|---|
| As built | 0 |
| The edit goes to the edited ID's record, not the winner's | 1,000 |
| No markers | 847 |
| Markers after the edit | 847 |
| A marker does not wait for the edges | 100 |
| A marker does not wait for the winner | 64 |

The first version of the test passed "markers after the edit" on all 1,000 seeds, because it compared only winners before
convergence. It now also requires that no replica shows a leaf beside the edit that superseded it. It leaves out state transfer and detaching.

## Formats

These alternatives were rejected by reasoning, not measured.

- **An edge is two properties**, one on each endpoint. One property would need a reverse index in every snapshot. The halves can
  fall into two batches, so an edge counts only once both exist.
- **A rejection is a deletion of the edge that prevails as any leaf.** A separate, final record would make a mistaken detach irreversible.
- **A marker sorts below every other revision.** With its own timestamp it could be its record's winner while a concurrent value in that
  record is the component's winner. Rules and name orders read only a row's winner, and would have missed the value.
- **A marker's waits are dependencies of its batch.** A batch already lists IDs of other streams, so the block format is unchanged.
- **One member carries the display name in listings.** Name orders sort the property's row, which can stand for one entry only. Listing
  one member per component instead would hide a backup that has diverged from a search.
- **Aliases are not edges.** Their stale leaves would revive removed tags. Values that the target never had are listed as missing.
  A value that has left the target's 32 retained revisions is listed too, needlessly.

## Deleted folders

A deletion used to remove each link, so keeping a concurrent rename kept an empty album. Leaving the links alone has its own
problem: a live link no longer proves that someone added to the album concurrently.

| Option | Result |
|---|---|
| A deleted folder is never shown | A concurrent link is hidden without a conflict |
| Adding a link also revises the folder | Every link conflicts with a concurrent rename |
| The deletion records a version vector of what it saw (chosen) | An uncovered link or edit keeps the folder. A deletion of 0.1.0 has the empty vector, and needs no migration |

A kept folder ends the vector's scope. Otherwise the subfolders of a folder that was moved into a deleted one would vanish.

## Cost

One million files, of which 100,000 are tagged; one thread of a 32-core machine with a load average above 40, so the numbers are
rough. Milliseconds, as the range of four runs after a first.

| The 100,000 files are | Deriving the tree at a start | A new `tag:` rule | First page of missing files | First page of conflicts |
|---|---|---|---|---|
| In place | 52–65 | 42–74 | 22–24 | under 0.1 |
| Deleted | 118–126 | 16–22 | 186–296 | under 0.1 |
| All under a second ID | 849–1,241 | 611–757 | 410–471 | under 0.1 |

Building a `Component` for every tagged file took 93–120 ms in the first row, so a rule reads an unconnected file's properties
directly. A connected file costs several microseconds each time it is read; an index from members to components would remove that.
