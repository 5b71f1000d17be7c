# `doctor` sometimes crashed under Wine

**Found by** `WindowsIT.doctorPasses`, three times.

**Symptom.** Exit status 255. In a loop on a loaded machine, 1 of 72 runs ended with an access violation at `ntdll.dll+0x2a1b2`, after the last check and so while the two temporary devices closed.

**Wrong guesses.** `WindowsWatcher` and `RocksKeyValueStore` were suspected. Three runs with Wine's heap checks (`WINEDEBUG=warn+heap`) reported nothing.

**Cause.** That instruction unlinks a free block in `RtlAllocateHeap`, so something had written the first 8 bytes of freed memory, as the completion of a cancelled request does.
A program without any code of hometree, which opens a `Selector`, selects on another thread and closes it, crashed at the same address within its first ten iterations, in 3 of 3 runs under Wine 8.
With the JDK's older `WindowsSelectorProvider` it ran about 1,400 iterations, also in 3 of 3. Presumably Wine completes the default provider's cancelled poll after the JDK has freed it.

**Fix.** The tests use the older provider under Wine. The product is unchanged, so the default provider, which real Windows uses, is no longer exercised there.
