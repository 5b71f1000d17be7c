package hometree.platform.macos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.platform.disk.Syscall;
import hometree.platform.macos.MacOsDirectoryHandle.OpenFlags;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The calls are those of POSIX, so they run on Linux with its flags. */
@EnabledOnOs(OS.LINUX)
class MacOsDirectoryHandleTest {
  private static final OpenFlags LINUX_FLAGS =
      Syscall.isArm()
          ? new OpenFlags(0x4000 | Syscall.O_CLOEXEC, 0x8000)
          : new OpenFlags(0x10000 | Syscall.O_CLOEXEC, 0x20000);
  private static final FileName CHILD = FileName.of("child");
  private static final FileName FILE = FileName.of("file");

  @TempDir private Path rootPath;
  @TempDir private Path outside;
  private DirectoryHandle root;

  @BeforeEach
  void openRoot() throws IOException {
    root = MacOsDirectoryHandle.openDirectory(rootPath, LINUX_FLAGS);
    root.createDirectory(CHILD);
  }

  @AfterEach
  void closeRoot() {
    root.close();
  }

  @Test
  void directoryThatIsSwappedForALinkRedirectsNoOperation() throws IOException {
    Path victim = Files.writeString(outside.resolve("file"), "outside");
    FileTime victimTime = Files.getLastModifiedTime(victim);
    Path moved = rootPath.resolve("moved");
    List<FileName> names = new ArrayList<>();
    try (DirectoryHandle child = root.openChild(CHILD)) {
      Files.move(rootPath.resolve("child"), moved);
      Files.createSymbolicLink(rootPath.resolve("child"), outside);

      try (FileChannel channel = child.openFile(FILE, CREATE_NEW, WRITE)) {
        channel.write(ByteBuffer.wrap("inside".getBytes(UTF_8)));
      }
      child.setModifiedTime(FILE, FileTime.fromMillis(1234));
      child.syncFile(FILE);
      child.createDirectory(FileName.of("directory"));
      child.linkFile(FILE, root, FILE);
      root.renameEntry(FILE, child, FileName.of("renamed"));
      child.deleteEntry(FILE);
      child.denyOtherUsers();
      child.syncEntries();
      child.visitNames(names::add);
      assertThat(child.readAttributes(FileName.of("renamed")).lastModifiedTime().toMillis())
          .isEqualTo(1234);
    }

    assertThat(names).map(FileName::toString).containsExactlyInAnyOrder("directory", "renamed");
    assertThat(moved.resolve("renamed")).hasContent("inside");
    assertThat(Files.getPosixFilePermissions(moved))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(outside.toFile().list()).containsExactly("file");
    assertThat(victim).hasContent("outside");
    assertThat(Files.getLastModifiedTime(victim)).isEqualTo(victimTime);
  }

  @Test
  void linkIsNeverFollowed() throws IOException {
    FileName link = FileName.of("link");
    Files.createSymbolicLink(rootPath.resolve("link"), outside);
    Files.createSymbolicLink(rootPath.resolve("file"), Files.createFile(outside.resolve("file")));

    assertThatThrownBy(() -> root.openChild(link)).isInstanceOf(NotDirectoryException.class);
    assertThatThrownBy(() -> root.openFile(FILE, WRITE)).isInstanceOf(IOException.class);
    root.deleteEntry(link);
    assertThat(outside.resolve("file")).exists();
  }

  @Test
  void failuresHaveTheTypesOfTheJdk() throws IOException {
    Files.createFile(rootPath.resolve("child/file"));

    assertThatThrownBy(() -> root.openChild(FILE)).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> root.createDirectory(CHILD))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThatThrownBy(() -> root.deleteEntry(CHILD))
        .isInstanceOf(DirectoryNotEmptyException.class);
  }
}
