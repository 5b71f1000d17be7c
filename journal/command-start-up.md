# Start-up time of a command

**Problem.** `hometree ls` must take at most 300 ms, and took 724 ms. All figures are hyperfine means of `ls -l` on the root
of a small tree, on 32 shared cores at a load of 10 to 18, so differences under about 30 ms are noise. A bare JVM took 36 ms.

| Step | Through the launcher | JVM alone |
|---|---|---|
| `HttpURLConnection`, C1 only, serial collector, only the invoked subcommand modelled | 724 ms | |
| AOT cache from a training run against a throwaway device | 397 ms | 391 ms |
| One compiler thread, no search for Groovy on the class path | | 315 ms |
| picocli compiled from its sources | | 259 ms |
| Responses parsed without an `ObjectMapper`, unused picocli converters excluded | 245 ms | |

The class loading log showed why the cache gained less than expected: 200 classes, nearly all picocli's, still came from their jar.
They are Java 5 class files, which the JDK 25 AOT cache skips. The launcher's Maven profile now compiles picocli's unmodified sources.

**What failed.** The guess that only AOT class linking excludes old classes was wrong: without it they were still skipped, and the time rose to 440 ms.
A classic static CDS archive gave 328 ms, and 306 ms with class linking, against 315 ms in the same run. `-Xint` gave 530 ms.

**Cost.** Training the client and server caches adds several seconds to each build and 65 MB to each runtime directory.
That directory is named after a hash of the jars, so a cache cannot hold outdated code, and a rebuild cannot overwrite the jars of a running device.

**Packaging.** jpackage was not used. Its native launcher has one fixed set of JVM options, and can neither set the locale nor choose
a cache per command. The packages hold a jlink runtime and the same `launch.sh` as the checkout, and `dpkg-deb` builds the `.deb`.

**A second thread.** A fifth of the main thread's samples went to the first `URL`, which opens all 44 jars in search of a protocol handler, and a seventh to Jackson's first parser and a switch with `case null`.
A thread now initializes both while picocli builds its model. In 25 alternating runs of `ls` at a load near 180, the median fell from 570 to 506 ms. Annotations and picocli's model are half of what remains.
