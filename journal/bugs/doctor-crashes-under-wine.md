# `doctor` sometimes crashed under Wine

**Found by** `WindowsIT.doctorPasses`, once in version 0.2.0 and once since.

**Symptom.** Exit status 255. In a loop on a loaded machine, 1 of 72 runs ended with an access violation at `ntdll.dll+0x2a1b2`, while the two temporary devices closed.

**Cause.** That instruction of `RtlAllocateHeap` unlinks a free block, whose first word had been overwritten. A Java program that only selects in one thread and closes the selector in another
crashed there in each of 3 runs, within 100 cycles. With one thread it completed 15,316 cycles. Probably the JDK's wepoll frees a pending poll, which begins with its I/O status block, right after cancelling it,
and Wine writes that status later, in the thread that began the poll. Jetty passes its selector from thread to thread.

**Fix.** On Windows, Jetty has no reserved threads, so one thread selects and closes. Opening and closing a listener crashed after 38, 96 and 268 cycles before, and completed 429 and 370 afterwards.

**Failed attempts.** Wine's heap checks reported nothing. 2,855 cycles of `WindowsWatcher` did not crash. Cancelling the keys and selecting once more before the close still crashed.

**Test.** `WindowsIT.closingAListenerDoesNotCorruptTheHeap`.
