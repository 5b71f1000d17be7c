package hometree.platform.macos;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Arrays;
import java.util.Collections;

/**
 * The functions of the C library that return an {@code int} and set {@code errno}, under their own
 * names. All arguments are passed in registers, so one signature serves all of them.
 */
@SuppressWarnings("restricted")
enum Libc {
  close,
  geteuid,
  linkat,
  mkdirat,
  openat,
  sysctlbyname;

  private static final int MAX_ARGUMENT_COUNT = 5;
  private static final int EPERM = 1;
  private static final int ENOENT = 2;
  private static final int EINTR = 4;
  private static final int EACCES = 13;
  private static final int EEXIST = 17;
  private static final int ENOTDIR = 20;
  private static final int EINVAL = 22;
  private static final int ENOSPC = 28;
  private static final int ELOOP = 62;
  private static final MethodHandle DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT,
                  Collections.nCopies(MAX_ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new)),
              Linker.Option.captureCallState("errno"))
          .asSpreader(long[].class, MAX_ARGUMENT_COUNT);

  /** Returns the result, or throws the failure for {@code subject}. */
  int invoke(Object subject, long... arguments) throws IOException {
    int result;
    do {
      result = invokeOnce(arguments);
    } while (result == -EINTR);
    if (result >= 0) {
      return result;
    }
    String file = subject.toString();
    throw switch (-result) {
      case ENOENT -> new NoSuchFileException(file);
      case EPERM, EACCES -> new AccessDeniedException(file);
      case EEXIST -> new FileAlreadyExistsException(file);
      case ENOTDIR, ELOOP -> new NotDirectoryException(file);
      case EINVAL -> new FileSystemException(file, null, "Invalid argument");
      case ENOSPC -> new FileSystemException(file, null, "No space left on device");
      default -> new FileSystemException(file, null, "system error " + -result);
    };
  }

  /** Returns the result, or the negated error code. */
  int invokeOnce(long... arguments) {
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow(name());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      int result =
          (int) DOWNCALL.invokeExact(function, state, Arrays.copyOf(arguments, MAX_ARGUMENT_COUNT));
      return result == -1 ? -state.get(JAVA_INT, 0) : result;
    } catch (Throwable e) {
      throw new LinkageError("cannot call " + name(), e);
    }
  }
}
