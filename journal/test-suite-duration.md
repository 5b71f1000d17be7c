# The duration of the test suite

**Problem.** On 32 cores the suite of `54846531` took 25 minutes. Maven compiled each module with Error Prone and tested it before the next, and the
multi-process tests ran one at a time. Without ShellCheck, `scripts/test` stopped at its first step.

One run of each part on that commit, all at once on 32 cores with other load:

| Part | Wall time | CPU time | Sum of its tests' durations |
|---|---|---|---|
| Compilation with Error Prone (measured earlier, by itself) | 228 s | 4.4 min | |
| Unit tests with that compilation, 5 JVMs | 448 s | 35 min | Over 1,000 s |
| Multi-process tests, 4 JVMs | 316 s | 29 min | 1,063 s; the longest class 138 s |
| Cases, 8 at once | 274 s | 37 min | 1,878 s |

**Roofline.** About 100 CPU-minutes are 3.2 minutes on 32 cores. The launcher's build (73 s) precedes them, and the tests of deadlines (89 s) follow.

| Option | Result |
|---|---|
| `mvn -T` | Not tried: the modules form a chain, so nothing would overlap |
| A Maven process per module | Not tried: a fixed split of the JVMs leaves cores idle while the longest module ends |
| **One pool of JVMs for all modules' unit and multi-process tests** (Surefire's `dependenciesToScan`), beside Error Prone and the cases | 575 s in one run with other load, with the same 3,060 tests and 10 new ones |
| Deadline tests on reserved cores, beside the rest | Not tried: [their failures](test-stability.md) came from the shared disk. They run last, alone |

The tests use a plain compilation of 32 s, so Error Prone is off the critical path. The sources are still compiled three times, concurrently.

**Wrong guess.** The shared class path was expected to be harmless, but `ArchitectureTest` then took the harness for the product.
A pattern or a new module could also drop tests from the pool unnoticed, so the script requires a report for every test class.

In one of the first pooled runs, `WindowsIT.doctorPasses` exited with 1 after 47 s; it had taken 9 s beside fewer tests. Its output was not kept, so a timeout of `doctor` is only the likely cause. That class now runs with the deadline tests.

## On 8 cores

The suite needs about 260 CPU-minutes. With a job for every three cores, and the cases before the JUnit tests, its 10,000 s of cases alone would have taken over 80 minutes.
It now runs six cases beside four JVMs. The JVMs' default limits would add up to the machine's 32 GB, and one had reached 6.5 GB, so each has 3 GB.

A first run got only about half of the cores, and took 79 minutes. Six tests failed. Two showed bugs ([staged files](bugs/staged-files-outlast-slow-start.md), [a link's volume](bugs/link-volume-loads-after-save.md)), and four missed a timeout, a deadline or a limit of memory.
The cases with such limits now have the directive `Needs idle cores` and run after the others, four at a time, with unchanged workloads and limits.
On an otherwise idle machine, the other cases then ended after 38 minutes.
