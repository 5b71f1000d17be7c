# `doctor` sometimes crashes under Wine (open)

**Found by** `WindowsIT.doctorPasses`, once in version 0.2.0 and once since.

**Symptom.** Exit status 255. In a loop on a loaded machine, 1 of 72 runs ended with an access violation at `ntdll.dll+0x2a1b2`, after the last check and so while the two temporary devices closed.
The JVM's error report crashed at the same address, which suggests a corrupt heap.

**Cause.** Not found.

**Attempts.** Three runs with Wine's heap checks (`WINEDEBUG=warn+heap`) reported nothing, so it is a race. By reading, `WindowsWatcher` waits for its cancelled request before it frees the buffer,
and `RocksKeyValueStore` closes under its lock. The JDK's selectors, which close with pending requests, were not examined.

**Test.** None shows it reliably.
