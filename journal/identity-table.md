# A closed table in place of the matchers

**Problem.** `scan/identity` infers a history from time windows, and each fix has added a case. Some of its windows compare the clocks of two devices.
The proposal was one table, in which the first matching rule wins:

| | Observation | Result |
|---|---|---|
| R1 | The position is filled, and the old file has a backup name of it, or a temporary file moved there | The ID stays with the position |
| R2 | Same inode and position | Same ID |
| R3 | The inode is at one other position of the volume | The ID follows |
| R4 | The inode is gone, and the position is filled within 10 s | Same ID |
| R5 | A live entry has the name and content, the inode, or most of a directory's sample. An earlier content counts at its own position | An edge |
| R6 | No member is live, and exactly one file has the SHA-256 | An edge |
| R7 | Otherwise | Missing, with [suggestions](suggestions.md) |

No edge is written if it was rejected, or would replace or remove a value that the candidate shows.
The condition, set beforehand: the table replaces the matchers if it puts annotations on a wrong file no more often, and every passing test still passes.

**What was built.** [The experiment](../experiments/identity-table/README.md) decides every deleted entry by the table, in place of `ContentMatcher`, `DirectoryMatcher`, `PathMatcher`, `RenameMatcher` and the vetoes.
Within one scan, `scan/diff` still applies R1 to R4 in its own way, so a whole-volume version of those rules was **not** measured.
A second variant adds rows for what works today: a renamed move beside a backup, a directory that is renamed or loses its mtimes, and a vacancy across a restart. It also keeps `KeptOriginalMatcher` and `ReplacedContentMatcher`.

**Results** on `2b7635e5`, for 3,000 seeds from 210,000,000 of each scenario. `AnnotationOutcomes` counts each annotation at the end of each round, so a wrong match counts until its run ends.
A file is wrong if it never had a content of an annotated one. That is stricter than A3, which exempts what no scanner can know. A seed's schedule depends on the edges written, so the runs are not identical.

| | Scenario | Followed | On a wrong file | Only on a copy | Missing | Seeds that break another promise |
|---|---|---|---|---|---|---|
| Matchers | `FILES` | 98,160 | 139 | 286 | 529 | 0 |
| Table | | 96,663 | 260 | 527 | 1,070 | 0 |
| With the additional rows | | 97,550 | 291 | 432 | 710 | 1 |
| Matchers | `DISKS` | 182,123 | 67 | 226 | 704 | 0 |
| Table | | 180,628 | 150 | 437 | 1,175 | 3 |
| With the additional rows | | 183,123 | 180 | 355 | 841 | 5 |

Those nine seeds were not traced. Of the 546 scanner tests that annotate, the table fails 143 and the variant 114. In 11 and 12 of those, an expected failure no longer occurs.

**Decision.** The table loses on both conditions, so the matchers stay. The seeds' wrong files were not traced one by one. The failing tests, by their names, fall into these groups:

| The table lacks | Examples |
|---|---|
| A comparison between sources: each takes every file of its name and content | `duplicatesThatMoveTogetherKeepTheirOwnTags`, `directoriesWithEqualFilesThatMoveTogetherKeepTheirOwnTags` |
| Content before position: R4 precedes R5 | `digestOutranksPathInCopiedDirectory`, `nameReusedAfterMoveToAnotherVolumeLosesTheTag` |
| The withdrawal of an edge | `restoringARemovedVolumeSeparatesItsFilesFromTheirCopies` |
| What a detachment says about later files | `detachedBackupThatMovesGetsNothingFromTheDeletedOriginal` |
| A difference between a move's target and an old copy | `laterSelectionGetsNoTagAtAnyClockSkew` |

A first implementation competed with matchers that had been fitted to this simulator and these tests, which favours the matchers. But each group needs a further rule, and with those the table is no longer closed.

**What was taken from it.** R5's earlier content, and R7's suggestions: see [the fixes](identity-fixes.md).
The simulator does not compare the product with an independent table, since the two differ by design, as the 143 tests show.
