# One interface for the operating system

**Problem.** Platform-specific code was in three layers: the command line's `Platform` record and systemd unit, the scanner's system calls, and the mount. A port had no single contract, and nothing stopped a fourth place.

| Option | Cost |
|---|---|
| `platform` as the lowest layer, holding `VolumeFileSystem` and `MountSource` too | The scanner's and the mount's portable vocabulary would live in the platform package, with 40 files changed |
| `platform` above `scan` and `mount`, implementing their interfaces | `VolumeManager.open` takes one more argument |

We chose the second. `Platform` has five methods and two implementations. `ArchitectureTest` allows other packages only that interface, and refuses `Linker`, `ProcessBuilder`, jfuse and constants such as `os.name` or `/proc/` in them.
The launcher scripts still test `OSTYPE`, because they run before Java does.
