package hometree.platform.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/**
 * The Linux system calls in use, with their numbers on x86-64 and AArch64. All go through {@code
 * syscall(2)}, so one downcall is linked and the C library's version does not matter.
 */
public enum Syscall {
  READ(0, 63),
  WRITE(1, 64),
  CLOSE(3, 57),
  LSEEK(8, 62),
  MMAP(9, 222),
  MUNMAP(11, 215),
  PREAD64(17, 67),
  SOCKET(41, 198),
  BIND(49, 200),
  MADVISE(28, 233),
  FCNTL(72, 25),
  FDATASYNC(75, 83),
  STATFS(137, 43),
  FSTATFS(138, 44),
  GETXATTR(191, 8),
  GETDENTS64(217, 61),
  FADVISE64(221, 223),
  IOPRIO_SET(251, 30),
  INOTIFY_ADD_WATCH(254, 27),
  INOTIFY_RM_WATCH(255, 28),
  OPENAT(257, 56),
  PPOLL(271, 73),
  SYNC_FILE_RANGE(277, 84),
  EVENTFD2(290, 19),
  INOTIFY_INIT1(294, 26),
  FANOTIFY_INIT(300, 262),
  FANOTIFY_MARK(301, 263),
  NAME_TO_HANDLE_AT(303, 264),
  SYNCFS(306, 267),
  RENAMEAT2(316, 276),
  STATX(332, 291),
  OPENAT2(437, 437);

  static final int ENOENT = 2;
  public static final int O_CLOEXEC = 0x80000;

  public static final int EPERM = 1;
  private static final int EINTR = 4;
  private static final int EIO = 5;
  public static final int EAGAIN = 11;
  static final int EACCES = 13;
  private static final int ENOTDIR = 20;
  public static final int ELOOP = 40;
  static final int ENOTCONN = 107;
  private static final int EHOSTDOWN = 112;
  private static final int ESTALE = 116;
  private static final int EUCLEAN = 117;

  private static final MethodHandle SYSCALL = linkSyscall();
  private static final ThreadLocal<MemorySegment> CALL_STATE =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

  private final long number;

  Syscall(long x86Number, long armNumber) {
    number = isArm() ? armNumber : x86Number;
  }

  public static boolean isArm() {
    return System.getProperty("os.arch").equals("aarch64");
  }

  /** Returns {@code result}, or throws the exception for the error code that it holds. */
  public static int requireSuccess(long result, VolumePath path) throws IOException {
    if (result >= 0) {
      return (int) result;
    }
    if (isAbsence(result)) {
      throw new NoSuchFileException(path.toString());
    }
    throw switch ((int) -result) {
      case EPERM, EACCES -> new AccessDeniedException(path.toString());
      case EIO -> new FileSystemException(path.toString(), null, "input/output error");
      case ENOTCONN, EHOSTDOWN, ESTALE ->
          new FileSystemException(path.toString(), null, "its mount is disconnected");
      case EAGAIN ->
          new FileSystemException(path.toString(), null, "another program holds a lease on it");
      case EUCLEAN -> new FileSystemException(path.toString(), null, "its file system is damaged");
      default -> new FileSystemException(path.toString(), null, "system error " + -result);
    };
  }

  /** Returns whether {@code result} says that a path leads nowhere, or through a symbolic link. */
  public static boolean isAbsence(long result) {
    return result == -ENOENT || result == -ENOTDIR || result == -ELOOP;
  }

  public static void closeDescriptor(long descriptor) {
    CLOSE.invokeOnce(descriptor, 0, 0, 0, 0, 0);
  }

  /**
   * Returns the result, or the negated error code. A call that a signal interrupts is repeated. A
   * sixth argument is 0.
   */
  public long invoke(long first, long second, long third, long fourth, long fifth) {
    return invoke(first, second, third, fourth, fifth, 0);
  }

  /** As the other form, with a sixth argument. */
  public long invoke(long first, long second, long third, long fourth, long fifth, long sixth) {
    long result;
    do {
      result = invokeOnce(first, second, third, fourth, fifth, sixth);
    } while (result == -EINTR);
    return result;
  }

  private long invokeOnce(
      long first, long second, long third, long fourth, long fifth, long sixth) {
    MemorySegment state = CALL_STATE.get();
    try {
      long result =
          (long) SYSCALL.invokeExact(state, number, first, second, third, fourth, fifth, sixth);
      // On Linux, errno is the only member of the captured state.
      return result == -1 ? -state.get(JAVA_INT, 0) : result;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.captureCallState("errno"),
        Linker.Option.firstVariadicArg(1));
  }
}
