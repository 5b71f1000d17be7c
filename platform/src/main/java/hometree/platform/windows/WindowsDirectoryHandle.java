package hometree.platform.windows;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.platform.disk.PathDirectoryHandle;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;

/**
 * A handle that denies the renaming and deletion of its directory. An empty directory can still be
 * turned into a junction, so entries are changed relative to the handle. A file is opened by path
 * only while such a handle of it keeps the directory from being empty.
 */
final class WindowsDirectoryHandle extends PathDirectoryHandle {
  private static final int READ_DATA = 0x1;
  private static final int WRITE_ATTRIBUTES = 0x100;
  private static final int DELETE = 0x10000;
  private static final int READ_ATTRIBUTES_AND_SYNCHRONIZE = 0x100080;
  private static final int SHARE_READ_AND_WRITE = 3;
  private static final int SHARE_ALL = 7;
  private static final int OPEN_EXISTING = 3;
  private static final int BACKUP_SEMANTICS = 0x2000000;

  private static final int FILE_OPEN = 1;
  private static final int FILE_CREATE = 2;
  private static final int DIRECTORY_FILE = 0x1;
  private static final int SYNCHRONOUS_IO = 0x20;
  private static final int OPEN_REPARSE_POINT = 0x200000;
  private static final int CASE_INSENSITIVE = 0x40;
  private static final int OBJECT_ATTRIBUTES_BYTES = 48;

  private static final int RENAME_INFORMATION = 10;
  private static final int LINK_INFORMATION = 11;
  private static final int DISPOSITION_INFORMATION = 13;

  private final Handle handle;

  private WindowsDirectoryHandle(Path directory, Handle handle) {
    super(directory);
    this.handle = handle;
  }

  static DirectoryHandle openDirectory(Path directory) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long path = Win32.allocateString(arena, WindowsFileSystem.toExtendedPath(directory));
      long root =
          Win32.CreateFileW.invoke(
                  path, READ_DATA, SHARE_READ_AND_WRITE, 0, OPEN_EXISTING, BACKUP_SEMANTICS, 0)
              .requireHandle(directory);
      return new WindowsDirectoryHandle(directory, new Handle(root));
    }
  }

  @Override
  protected Path resolvePath(FileName name) {
    return getDirectory().resolve(toLocalName(name));
  }

  @Override
  protected FileName getName(Path entry) {
    return FileName.of(String.valueOf(entry.getFileName()));
  }

  @Override
  public DirectoryHandle openChild(FileName name) throws IOException {
    Handle child = holdEntry(name, FILE_OPEN);
    try {
      return new WindowsDirectoryHandle(requireDirectory(name), child);
    } catch (IOException e) {
      child.close();
      throw e;
    }
  }

  @Override
  public FileChannel openFile(FileName name, OpenOption... options) throws IOException {
    List<OpenOption> otherOptions = new ArrayList<>(List.of(options));
    try (Handle _ = holdEntry(name, otherOptions.remove(CREATE_NEW) ? FILE_CREATE : FILE_OPEN)) {
      return super.openFile(name, otherOptions.toArray(OpenOption[]::new));
    }
  }

  @Override
  public void createDirectory(FileName name) throws IOException {
    openEntry(name, READ_DATA, SHARE_ALL, FILE_CREATE, DIRECTORY_FILE).close();
  }

  @Override
  public void setModifiedTime(FileName name, FileTime time) throws IOException {
    try (Handle _ = holdEntry(name, FILE_OPEN)) {
      super.setModifiedTime(name, time);
    }
  }

  @Override
  public void renameEntry(FileName name, DirectoryHandle target, FileName targetName)
      throws IOException {
    addName(name, RENAME_INFORMATION, target, targetName, /* replaces= */ true);
  }

  @Override
  public boolean tryRenameEntry(
      FileName name, DirectoryHandle target, FileName targetName, RenameMode mode)
      throws IOException {
    if (mode == RenameMode.NO_REPLACE) {
      addName(name, RENAME_INFORMATION, target, targetName, /* replaces= */ false);
    }
    return mode == RenameMode.NO_REPLACE;
  }

  @Override
  public void linkFile(FileName name, DirectoryHandle target, FileName targetName)
      throws IOException {
    addName(name, LINK_INFORMATION, target, targetName, /* replaces= */ false);
  }

  @Override
  public void deleteEntry(FileName name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      setInformation(name, DELETE, DISPOSITION_INFORMATION, arena.allocateFrom(JAVA_INT, 1));
    }
  }

  /** Flushing a file needs write access. */
  @Override
  public void syncFile(FileName name) throws IOException {
    try (FileChannel channel = openFile(name, WRITE)) {
      channel.force(true);
    }
  }

  @Override
  public void close() {
    handle.close();
  }

  /** Opens {@code name} so that no program can rename or delete it meanwhile. */
  private Handle holdEntry(FileName name, int disposition) throws IOException {
    return openEntry(name, READ_DATA, SHARE_READ_AND_WRITE, disposition, OPEN_REPARSE_POINT);
  }

  private void addName(
      FileName name,
      int informationClass,
      DirectoryHandle target,
      FileName targetName,
      boolean replaces)
      throws IOException {
    char[] characters = toLocalName(targetName).toCharArray();
    boolean isRename = informationClass == RENAME_INFORMATION;
    try (Arena arena = Arena.ofConfined()) {
      // FILE_RENAME_INFORMATION and FILE_LINK_INFORMATION have one layout.
      MemorySegment information = arena.allocate(24 + 2L * characters.length, Long.BYTES);
      information.set(JAVA_BYTE, 0, (byte) (replaces ? 1 : 0));
      information.set(JAVA_LONG, 8, ((WindowsDirectoryHandle) target).handle.value());
      information.set(JAVA_INT, 16, 2 * characters.length);
      MemorySegment.copy(characters, 0, information, JAVA_CHAR, 20, characters.length);
      setInformation(name, isRename ? DELETE : WRITE_ATTRIBUTES, informationClass, information);
    }
  }

  private void setInformation(
      FileName name, int access, int informationClass, MemorySegment information)
      throws IOException {
    try (Arena arena = Arena.ofConfined();
        Handle entry = openEntry(name, access, SHARE_ALL, FILE_OPEN, OPEN_REPARSE_POINT)) {
      Win32.NtSetInformationFile.invoke(
              entry.value(),
              arena.allocate(JAVA_LONG, 2).address(),
              information.address(),
              information.byteSize(),
              informationClass)
          .requireSuccessStatus(name);
    }
  }

  private Handle openEntry(FileName name, int access, int sharing, int disposition, int options)
      throws IOException {
    String text = toLocalName(name);
    try (Arena arena = Arena.ofConfined()) {
      // The offsets are those of UNICODE_STRING and OBJECT_ATTRIBUTES.
      MemorySegment string = arena.allocate(JAVA_LONG, 2);
      string.set(JAVA_SHORT, 0, (short) (2 * text.length()));
      string.set(JAVA_SHORT, 2, (short) (2 * text.length()));
      string.set(JAVA_LONG, 8, Win32.allocateString(arena, text));
      MemorySegment attributes = arena.allocate(OBJECT_ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, OBJECT_ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, 8, handle.value());
      attributes.set(JAVA_LONG, 16, string.address());
      attributes.set(JAVA_INT, 24, CASE_INSENSITIVE);
      MemorySegment result = arena.allocate(JAVA_LONG);
      Win32.NtCreateFile.invoke(
              result.address(),
              access | READ_ATTRIBUTES_AND_SYNCHRONIZE,
              attributes.address(),
              arena.allocate(JAVA_LONG, 2).address(),
              0,
              0,
              sharing,
              disposition,
              options | SYNCHRONOUS_IO)
          .requireSuccessStatus(name);
      return new Handle(result.get(JAVA_LONG, 0));
    }
  }

  private static String toLocalName(FileName name) {
    return toRelativePath(name, WindowsNames.replaceForbidden(name.toString())).toString();
  }
}
