# Swapped files on a drive changed their IDs with its host

**Found by** the simulator: `DISKS` seeds 90004400, 90017786, 90025173, 90025402, 90026309, 90028628, 90055095, 90055261, 90059405 and 90067755 on `5ebc067d`.

**Symptom.** Two files were swapped just before their drive was unplugged. The next host left each annotation at its name. Back on the first host, the IDs changed places, with any annotation written meanwhile.

**Cause.** The second host knew no inodes and recorded two saves. The first followed its outdated baselines. Without notifications, the search for replaced inodes also recorded each save before the others were compared.

**Fix.** `ExchangedNames` follows a closed cycle of sizes and mtimes. A returning host leaves an ID where another host has recorded the present file under it.

**Cost.** If the second host guesses wrong, as for a swap followed by an edit, the first no longer corrects it.

**Test.** `SwapBetweenHostsTest`.
