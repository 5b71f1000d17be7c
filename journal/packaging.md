# Packaging

## jpackage or dpkg-deb

Both were given the same jlink runtime, jars and AOT caches; jpackage 25 also got the client's JVM options.

| | `jpackage --type deb` | Our launcher and `dpkg-deb` |
|---|---|---|
| `ls -l /`, nine runs each, alternating in threes | 355–515 ms | 203–307 ms |
| Modification times of the jars, on which an AOT cache depends | Reset by its copy | Kept |
| JVM options | One set for `ls` and `serve` | By command and heap size, and `HOMETREE_JAVA_OPTS` |
| `stat /Fötos` with `LC_ALL=C` | Not found: the argument is decoded as ASCII | Works |
| Dependencies | ALSA and nine X11 and support libraries, also on a NAS | `libc6`, `libstdc++6` |
| `/usr/bin` link, completion | Only through maintainer scripts | Files of the package |
| Size | 161 MB | 180 MB (gzip) |

It misses the 300 ms limit of `ls`. Each row can be overridden, but then the launcher, the control file and the maintainer scripts are ours and jpackage only calls `dpkg-deb`. We call it directly.

## A live systemd

The development machine has none, so the package ran in QEMU (software emulation, no network) on a Debian 12 from `debootstrap --variant=minbase`, as an ordinary user with lingering.
That found two faults:

- `service install` reported success while the device was still starting, and also if it then exited. It now waits for the API.
- `serve` crashed at start. An AOT cache that has been moved is still accepted, but its classes' code source has no location once the original jar is gone, and the index image took its build ID from there.
  Tests on the build machine passed, because the original was still in place. `scripts/package` now moves the image and serves a file from it before it packs anything.

## Size

RocksDB's jar holds 15 native libraries and was half of each package. Keeping only the one for the build's system takes the archive and the Debian package from 180 MB to 96 MB.
