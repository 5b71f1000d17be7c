# A device that compares copies never stored its index

- **Found by** thread dumps during `experiments/full-size`: each of the 18 starts that a dump caught was rebuilding the index, and each device had begun several images.
- **Symptom.** After a crash, a start took about 9 s, and the first rule folder another 3 to 12 s, to derive the names, clutter and copies of all rows.
- **Cause.** An image waited for 5 s without bulk traffic, and was cancelled by it. Every commit of fingerprints is bulk traffic, and some device of a household makes one for as long as the comparison lasts.
- **Fix.** An image that has been due for 30 s is written at the pace of background work, and only a state transfer cancels it.
- **Test.** `IndexImageTest.bulkTrafficWithoutAPauseOnlyDelaysTheImage`.
