# Changes that are written but not merged

The merge commit "Keep unfinished changes in the history" has each of these as a parent, and takes none of their files. Its message lists the commits.
Cherry-pick them: merging them again has no effect.

| Change | Why it is not merged |
|---|---|
| `8f024f96`: a volume is recorded only if the replica covers its marker | It held in an independent test on real processes. But with it and the next change, `cases/store/salvaged_note_without_anchor_stays_missing.py` fails; `16aa1d76` is meant to fix that. It also stops the three untraced simulator seeds from failing, for an unknown reason |
| `df784d1a`: exclusion marks, `volume exclude`, and ignoring password exports | It fails the simulator's fixed seeds and `ReleasedMovesTest`. A lone device that is restored to before an exclusion shares the directory again, and members keep the bytes of files deleted before it |
| Copies nominated by size and kind | No independent test. Its `OverlayCopyTest` no longer counts copies |
| A stream for each portable drive, and `.hometree/inodes` on every volume | Builds on `8f024f96`; no independent test |
| Bounded I/O for each volume | No independent test |
| Suggestions for missing files | No independent test |
| A phone's marks, exported edits and resumable pins | No independent test. A 2 GB pin can take over 900 MB of memory |
| Phones that store records | Unfinished |
| Dialing every address, and IPv6 discovery | Unfinished |

**Wrong guess.** Each of the first two passed the tests of its own packages, which seemed enough. A change to the scanner needs `SimulationTest`, the release fixtures and `cases/store` too.
