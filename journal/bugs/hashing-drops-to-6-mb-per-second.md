# SHA-256 fell to 6 MB/s on an Intel processor

**Found by.** The independent test of scale and limits.

**Symptom.** With SHA instructions, AVX-512 and Temurin 25.0.3, `put` fell from over 200 MB/s to 6 MB/s after about 1 GB. 1.1 GB took 69 s, and 3.3 s with `-XX:UseAVX=2`.

**Cause.** Inferred: optimized code leaves the upper halves of the vector registers dirty, and the JVM's SHA-256 stub has legacy SSE instructions.

**Fix.** The launchers pass `-XX:UseAVX=2` to every command on x86-64 under Linux and Windows, so it covers each caller. The AMD processors on which the fix was written do not show the fault, so the only evidence is the finder's measurement.

**Cost.** On an AMD EPYC with AVX-512, one thread of AES-GCM falls from 6.7 and 7.8 GB/s to 2.6 and 3.0. SHA-256 stays at 1.6 GB/s.

**Test.** `jvm_uses_avx_512.py` reads the JVM's setting for three commands. It cannot show the rate.
The finder's script, `put_of_large_file_drops_to_6_mb_per_second`, depends on the processor and is not in the repository. It held in one run after the fix.
