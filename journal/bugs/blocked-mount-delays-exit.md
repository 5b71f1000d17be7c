# `serve` does not exit while a FUSE mount blocks

**Problem.** After SIGTERM, `serve` sometimes stayed while a volume's FUSE daemon was stopped. It does so whenever a file of that mount is open.

**Wrong guess.** An unbounded wait in `Node.close`. `ShutdownSignal` already abandons that after 10 s, and the JVM had ended: its last thread was in `do_exit`, `put_files_struct`, `fuse_flush`.
The kernel sends a flush for each open descriptor, and no signal ends its wait, SIGKILL included.

| Option | Result |
|---|---|
| A shorter timeout, or `Runtime.halt` | The wait begins after both |
| Close the files before the exit | That thread waits in the same function, and the process with it |
| Read volumes in a child process | The child would stay in its place. It copies every byte once more; not built |

**A limit of the kernel.** The child process, which was not built, would let `serve` itself exit. But some process must open the file to read it, the mount can hang at any time afterwards, and the kernel then holds that process. The device has stopped by then, and a new `serve` starts on the same state directory. `cases/content/blocked_mount_delays_exit.py` requires that, and the exit once the mount answers.
