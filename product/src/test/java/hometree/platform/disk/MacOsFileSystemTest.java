package hometree.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.VolumeFileSystem.ChangeListener;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers the parts that call nothing of macOS. */
class MacOsFileSystemTest {
  @ParameterizedTest
  @CsvSource({
    "/root/a/b, 0x10100, onEntryChanged a/b",
    "/root/a, 0x11800, onFileWritten a; onEntryMovedAway a",
    "/root/a, 0x20200, onEntryMovedAway a",
    "/root/a, 0x20400, ''",
    "/root, 0x20100, ''",
    "/root/a, 0x5, onVolumeOverflow",
    "/root, 0x20, onVolumeOverflow",
    "/elsewhere/a, 0x10100, onVolumeOverflow"
  })
  void eventIsForwarded(String path, int flags, String expectedCalls) {
    List<String> calls = new ArrayList<>();
    InvocationHandler recorder =
        (_, method, arguments) ->
            calls.add(method.getName() + (arguments == null ? "" : " " + arguments[0]));
    ChangeListener listener =
        (ChangeListener)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ChangeListener.class}, recorder);
    Path root = Path.of("/root");

    new MacOsFileSystem(root).forwardEvent(root, Path.of(path), flags, listener);

    assertThat(String.join("; ", calls)).isEqualTo(expectedCalls);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void inodeIsNotTrustedOutsideApfsAndHfs(@TempDir Path root) throws IOException {
    Files.createFile(root.resolve("file"));
    assertThat(new MacOsFileSystem(root).readStatus(VolumePath.parse("file")).hasUniqueIdentity())
        .isFalse();
  }
}
