package hometree.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.scan.disk.UnreadableEntriesException;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A renamed directory stands for a FAT card that is unmounted by force. */
class HeldDirectoriesTest {
  @TempDir private Path root;

  @Test
  void passReadsNothingFromANestedCardThatReplacesTheHeldOne() throws IOException {
    Path card = Files.createDirectory(root.toRealPath().resolve("card"));
    NioFileSystem fileSystem =
        new NioFileSystem(root.toRealPath(), /* hasBirthTimes= */ false) {
          @Override
          public boolean hasStableInodes(Path directory) {
            return false;
          }

          @Override
          public MountTable readMountTable() {
            MountTable table = new MountTable();
            table.addMount(card.toString(), new VolumeMount(1, VolumeMount.Kind.LOCAL));
            return table;
          }
        };
    fileSystem.listMounts();
    fileSystem.holdRoot();
    assertThat(fileSystem.readStatus(VolumePath.parse("card"))).isNotNull();

    Files.move(card, root.resolve("unplugged"));
    Files.createFile(Files.createDirectory(card).resolve("foreign"));

    VolumePath foreign = VolumePath.parse("card/foreign");
    assertThatThrownBy(() -> fileSystem.readChildStatus(foreign, _ -> true))
        .hasMessageContaining("another disk");
    assertThatThrownBy(() -> fileSystem.listDirectory(foreign.getParent(), (_, _) -> {}))
        .isInstanceOf(UnreadableEntriesException.class);
    fileSystem.releaseRoot();
    assertThat(fileSystem.readStatus(foreign)).isNotNull();
  }
}
