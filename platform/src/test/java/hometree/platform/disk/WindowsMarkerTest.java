package hometree.platform.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.platform.linux.LinuxFileSystem;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.volume.VolumeRegistrar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A marker that Windows wrote has no inode number. */
class WindowsMarkerTest {
  @Test
  void birthTimeDistinguishesTheMarkedDiskFromACopy(@TempDir Path root) throws IOException {
    VolumeFileSystem fileSystem = new LinuxFileSystem(root);
    fileSystem.createMarkerDirectory();
    fileSystem.writeMarker(new byte[0]);
    FileStatus rootStatus = requireNonNull(fileSystem.readStatus(VolumePath.ROOT));
    Path marker = root.resolve(VolumeRegistrar.MARKER_FILE);

    Files.writeString(marker, Files.readString(marker).replaceFirst(".*directory_inode=.*\n", ""));
    assertThat(fileSystem.isMarkerOnSameDisk(rootStatus)).isTrue();

    Files.writeString(marker, Files.readString(marker).replaceFirst("millis=.*", "millis=1"));
    assertThat(fileSystem.isMarkerOnSameDisk(rootStatus)).isFalse();
  }
}
