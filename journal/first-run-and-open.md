# The first-run page, and opening a file in its program

**Problem.** Setting a computer up took six commands, and a document could only be downloaded.

## First run

| Option | Verdict |
|---|---|
| `serve` without a household serves the page | Not built. A service with a mistyped `--home` would wait instead of failing, and every endpoint assumes a device |
| One page in `open` that also adds the volumes | Not built. It would repeat the endpoints for directories, volumes and folders |
| **`open` serves one form, and the device's own page does the rest** | Chosen. The temporary server has three operations, and reuses the API's guard, sign-in and headers |

An unticked subfolder is excluded in the transaction that creates the volume. Excluding it afterwards would have published its names first.

## Open

A member can put any file in the tree, so the policy lists what may open, not what may not. Some Linux desktops choose a program by content, so the first 4 KB are checked too.
The executable bit is not: on FAT and NTFS every file has it. A directory is only revealed, because macOS starts `Name.app`.

The login service starts before the desktop, so its children would have no display, and a restart would kill an editor with unsaved work. It therefore opens through `systemd-run`. This was tested with mocks only.

Tika's table has the most extensions, but took 0.7 s to load on a busy machine, and calls `.mts` a 3D model and `.flac` `audio/x-flac`. It is asked last, after Jetty's and the JDK's.

## A wrong guess in the test

`FirstRunIT` found the devices that it had started through `ProcessHandle.Info`, which omits the arguments of a command line over 4,096 bytes. A few more libraries crossed that length, and the test stopped nothing. It now reads `/proc`.
