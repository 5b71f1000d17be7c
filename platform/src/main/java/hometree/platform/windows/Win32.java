package hometree.platform.windows;

import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collections;

/**
 * The Windows functions in use, under their own names. Each parameter is an integer or an address,
 * and the caller removes the arguments from the stack, so one signature serves all of them.
 */
@SuppressWarnings({"restricted", "ImmutableEnumChecker"})
public enum Win32 {
  AssignProcessToJobObject,
  CancelIoEx,
  CloseHandle,
  CloseServiceHandle("advapi32"),
  CommandLineToArgvW("shell32"),
  ConvertSidToStringSidW("advapi32"),
  ConvertStringSecurityDescriptorToSecurityDescriptorW("advapi32"),
  CreateEventW,
  CreateFileW,
  CreateJobObjectW,
  FindClose,
  FindFirstFileW,
  GetCommandLineW,
  GetConsoleOutputCP,
  GetDriveTypeW,
  GetExtendedTcpTable("iphlpapi"),
  GetFileInformationByHandle,
  GetFileInformationByHandleEx,
  GetIpForwardTable("iphlpapi"),
  GetOverlappedResult,
  GetTokenInformation("advapi32"),
  GetVolumeInformationByHandleW,
  LocalFree,
  NtCreateFile("ntdll"),
  NtSetInformationFile("ntdll"),
  OpenEventW,
  OpenProcess,
  OpenProcessToken("advapi32"),
  OpenSCManagerW("advapi32"),
  OpenServiceW("advapi32"),
  QueryServiceStatusEx("advapi32"),
  ReadDirectoryChangesW,
  ReadFile,
  RtlNtStatusToDosError("ntdll"),
  SetConsoleOutputCP,
  SetEvent,
  SetFileSecurityW("advapi32"),
  SetInformationJobObject,
  ShellExecuteW("shell32"),
  WaitForMultipleObjects,
  WaitForSingleObject;

  public static final int INFINITE = -1;

  private static final int MAX_ARGUMENT_COUNT = 11;
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long LAST_ERROR_OFFSET =
      CALL_STATE.byteOffset(PathElement.groupElement("GetLastError"));
  private static final MethodHandle DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG,
                  Collections.nCopies(MAX_ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new)),
              Linker.Option.captureCallState("GetLastError"))
          .asSpreader(long[].class, MAX_ARGUMENT_COUNT);

  /** A return value, whose upper half is undefined for a 32-bit type, and the last error. */
  public record Result(long value, int errorCode) {
    public boolean isTrue() {
      return (int) value != 0;
    }

    public void requireTrue(Object subject) throws IOException {
      if (!isTrue()) {
        throw createFailure(subject.toString());
      }
    }

    public long requireHandle(Object subject) throws IOException {
      if (value == 0 || value == -1) {
        throw createFailure(subject.toString());
      }
      return value;
    }

    /** For a function that returns an NTSTATUS. */
    void requireSuccessStatus(Object subject) throws IOException {
      if ((int) value < 0) {
        new Result(0, (int) RtlNtStatusToDosError.invoke(value).value()).requireTrue(subject);
      }
    }

    private IOException createFailure(String subject) {
      return switch (errorCode) {
        // File, path or drive not found; drive not ready; invalid name; no directory; being
        // deleted.
        case 2, 3, 15, 21, 123, 267, 303 -> new NoSuchFileException(subject);
        case 5 -> new AccessDeniedException(subject);
        case 80, 183 -> new FileAlreadyExistsException(subject);
        case 112 -> new FileSystemException(subject, null, "No space left on device");
        case 145 -> new DirectoryNotEmptyException(subject);
        case 32, 33 -> new FileSystemException(subject, null, "another program has locked it");
        default -> new FileSystemException(subject, null, "Windows error " + errorCode);
      };
    }
  }

  private final String libraryName;
  private volatile MemorySegment address = MemorySegment.NULL;

  Win32() {
    this("kernel32");
  }

  Win32(String libraryName) {
    this.libraryName = libraryName;
  }

  public Result invoke(long... arguments) {
    if (address.address() == 0) {
      address = SymbolLookup.libraryLookup(libraryName, Arena.global()).findOrThrow(name());
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      long value =
          (long) DOWNCALL.invokeExact(address, state, Arrays.copyOf(arguments, MAX_ARGUMENT_COUNT));
      return new Result(value, state.get(JAVA_INT, LAST_ERROR_OFFSET));
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("cannot call " + name(), e);
    }
  }

  /** Returns the address of {@code text} as a wide string, with its unpaired surrogates. */
  public static long allocateString(Arena arena, String text) {
    return arena.allocateFrom(JAVA_CHAR, (text + '\0').toCharArray()).address();
  }

  public static String readString(long address) {
    MemorySegment characters = MemorySegment.ofAddress(address).reinterpret(Long.MAX_VALUE);
    StringBuilder text = new StringBuilder();
    while (characters.getAtIndex(JAVA_CHAR, text.length()) != 0) {
      text.append(characters.getAtIndex(JAVA_CHAR, text.length()));
    }
    return text.toString();
  }
}
