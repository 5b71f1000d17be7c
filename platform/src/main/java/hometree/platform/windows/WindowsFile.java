package hometree.platform.windows;

import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** An open file or directory, which other programs can still write, rename and delete. */
final class WindowsFile implements VolumeFileSystem.OpenFile {
  private static final int READ_DATA = 0x1;
  private static final int READ_ATTRIBUTES = 0x80;
  private static final int SHARE_ALL = 7;
  private static final int OPEN_EXISTING = 3;
  private static final int OPEN_NO_RECALL = 0x100000;
  private static final int OPEN_REPARSE_POINT = 0x200000;
  private static final int BACKUP_SEMANTICS = 0x2000000;
  private static final int OVERLAPPED = 0x40000000;

  private static final int BASIC_INFO = 0;
  private static final int ATTRIBUTE_TAG_INFO = 9;
  private static final int ID_BOTH_DIRECTORY_INFO = 10;
  private static final int NAME_LENGTH_OFFSET = 60;
  private static final int NAME_OFFSET = 104;
  private static final int FIND_DATA_BYTES = 592;
  private static final int FIND_DATA_NAME_OFFSET = 44;
  private static final int LISTING_BUFFER_BYTES = 64 << 10;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int ERROR_FILE_NOT_FOUND = 2;
  private static final int ERROR_NO_MORE_FILES = 18;
  private static final int ERROR_HANDLE_EOF = 38;

  static final int OVERLAPPED_BYTES = 32;
  private static final int OVERLAPPED_POSITION_OFFSET = 16;

  private static final Map<Integer, Boolean> IS_NTFS_BY_SERIAL = new ConcurrentHashMap<>();

  private static final Map<Drive, Boolean> IS_REMOTE_BY_DRIVE = new ConcurrentHashMap<>();

  private record Drive(char letter, int volumeSerial) {}

  private final String path;

  /** 0 once closed, because Windows reuses the value. */
  private long handle;

  private WindowsFile(String path, int access, int flags) throws IOException {
    this.path = path;
    try (Arena arena = Arena.ofConfined()) {
      handle =
          Win32.CreateFileW.invoke(
                  Win32.allocateString(arena, path),
                  access | READ_ATTRIBUTES,
                  SHARE_ALL,
                  0,
                  OPEN_EXISTING,
                  flags | BACKUP_SEMANTICS | OPEN_NO_RECALL,
                  0)
              .requireHandle(path);
    }
  }

  /** Opens the entry itself without access to its data, which no cloud service reacts to. */
  static WindowsFile openAttributes(String path) throws IOException {
    return new WindowsFile(path, 0, OPEN_REPARSE_POINT);
  }

  /** Opens the bytes of a file or the names of a directory, following a link. */
  static WindowsFile openData(String path) throws IOException {
    return new WindowsFile(path, READ_DATA, 0);
  }

  /** Opens a directory for asynchronous calls on {@link #getHandle}. */
  static WindowsFile openOverlapped(String path) throws IOException {
    return new WindowsFile(path, READ_DATA, OVERLAPPED);
  }

  /**
   * Returns the name on the disk of an entry that {@code path} finds in any case or by its alias.
   */
  static String readStoredName(String path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment data = arena.allocate(FIND_DATA_BYTES, Integer.BYTES);
      Win32.FindClose.invoke(
          Win32.FindFirstFileW.invoke(Win32.allocateString(arena, path), data.address())
              .requireHandle(path));
      return Win32.readString(data.address() + FIND_DATA_NAME_OFFSET);
    }
  }

  synchronized long getHandle() {
    return handle;
  }

  @Override
  public synchronized FileStatus readStatus() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      // The offsets are those of BY_HANDLE_FILE_INFORMATION and FILE_BASIC_INFO.
      MemorySegment information = arena.allocate(52, Integer.BYTES);
      Win32.GetFileInformationByHandle.invoke(handle, information.address()).requireTrue(path);
      MemorySegment times = readInformation(arena, BASIC_INFO, 40);
      int flags = information.get(JAVA_INT, 0);
      int volumeSerial = information.get(JAVA_INT, 28);
      int reparseTag =
          (flags & WindowsAttributes.REPARSE_POINT) == 0
              ? 0
              : readInformation(arena, ATTRIBUTE_TAG_INFO, 8).get(JAVA_INT, 4);
      WindowsAttributes attributes =
          new WindowsAttributes(
              flags,
              reparseTag,
              /* size= */ readHighAndLow(information, 32),
              /* createdTicks= */ times.get(JAVA_LONG, 0),
              /* modifiedTicks= */ times.get(JAVA_LONG, 16),
              /* changedTicks= */ times.get(JAVA_LONG, 24),
              /* fileId= */ readHighAndLow(information, 44),
              volumeSerial,
              isNtfs(arena, volumeSerial));
      return isRemote(arena, volumeSerial) ? attributes.toRemoteStatus() : attributes.toStatus();
    }
  }

  /** Returns further names of this directory, including "." and "..", or none after the last. */
  synchronized List<String> readNames() throws IOException {
    List<String> names = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment entry = arena.allocate(LISTING_BUFFER_BYTES, Long.BYTES);
      Win32.Result result =
          Win32.GetFileInformationByHandleEx.invoke(
              handle, ID_BOTH_DIRECTORY_INFO, entry.address(), LISTING_BUFFER_BYTES);
      // An empty root directory has no entry at all.
      if (!result.isTrue()
          && (result.errorCode() == ERROR_NO_MORE_FILES
              || result.errorCode() == ERROR_FILE_NOT_FOUND)) {
        return names;
      }
      result.requireTrue(path);
      int nextOffset = 0;
      do {
        entry = entry.asSlice(nextOffset);
        MemorySegment name = entry.asSlice(NAME_OFFSET, entry.get(JAVA_INT, NAME_LENGTH_OFFSET));
        names.add(new String(name.toArray(JAVA_CHAR)));
        nextOffset = entry.get(JAVA_INT, 0);
      } while (nextOffset != 0);
    }
    return names;
  }

  /** NTFS may update the times only when the writer closes the file. */
  @Override
  public boolean mayHideWrites() {
    return true;
  }

  @Override
  public synchronized int read(ByteBuffer target, long position) throws IOException {
    if (!target.hasRemaining()) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(Math.min(target.remaining(), MAX_READ_BYTES));
      MemorySegment count = arena.allocate(JAVA_INT);
      MemorySegment overlapped = arena.allocate(OVERLAPPED_BYTES, Long.BYTES);
      overlapped.set(JAVA_LONG, OVERLAPPED_POSITION_OFFSET, position);
      Win32.Result result =
          Win32.ReadFile.invoke(
              handle, buffer.address(), buffer.byteSize(), count.address(), overlapped.address());
      if (result.errorCode() != ERROR_HANDLE_EOF) {
        result.requireTrue(path);
      }
      int byteCount = count.get(JAVA_INT, 0);
      target.put(buffer.asSlice(0, byteCount).asByteBuffer());
      return byteCount == 0 ? -1 : byteCount;
    }
  }

  @Override
  public synchronized void close() {
    Win32.CloseHandle.invoke(handle);
    handle = 0;
  }

  private static long readHighAndLow(MemorySegment structure, int offset) {
    return ((long) structure.get(JAVA_INT, offset) << Integer.SIZE)
        | Integer.toUnsignedLong(structure.get(JAVA_INT, offset + Integer.BYTES));
  }

  private MemorySegment readInformation(Arena arena, int informationClass, int byteCount)
      throws IOException {
    MemorySegment information = arena.allocate(byteCount, Long.BYTES);
    Win32.GetFileInformationByHandleEx.invoke(
            handle, informationClass, information.address(), byteCount)
        .requireTrue(path);
    return information;
  }

  private boolean isRemote(Arena arena, int volumeSerial) {
    return path.startsWith("\\\\?\\UNC\\")
        || IS_REMOTE_BY_DRIVE.computeIfAbsent(
            new Drive(path.charAt("\\\\?\\".length()), volumeSerial),
            drive ->
                (int)
                        Win32.GetDriveTypeW.invoke(
                                Win32.allocateString(arena, drive.letter() + ":\\"))
                            .value()
                    == WindowsFileSystem.DRIVE_REMOTE);
  }

  /** A network redirector that does not name its file system counts as another one. */
  private boolean isNtfs(Arena arena, int volumeSerial) {
    Boolean isNtfs = IS_NTFS_BY_SERIAL.get(volumeSerial);
    if (isNtfs == null) {
      int maxLength = 64;
      MemorySegment name = arena.allocate(JAVA_CHAR, maxLength + 1);
      if (!Win32.GetVolumeInformationByHandleW.invoke(
              handle, 0, 0, 0, 0, 0, name.address(), maxLength)
          .isTrue()) {
        return false;
      }
      isNtfs = name.getString(0, UTF_16LE).equals("NTFS");
      IS_NTFS_BY_SERIAL.put(volumeSerial, isNtfs);
    }
    return isNtfs;
  }
}
