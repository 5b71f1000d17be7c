package hometree.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumeMount.Kind;
import hometree.scan.disk.VolumePath;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountTableTest {
  @ParameterizedTest
  @CsvSource({
    "ext4, LOCAL",
    "fuseblk, LOCAL",
    "fuse.ntfs-3g, LOCAL",
    "fuse.shfs, POOL",
    "fuse.mergerfs, POOL",
    "nfs4, FOREIGN",
    "cifs, FOREIGN",
    "fuse, FOREIGN",
    "fuse.rclone, FOREIGN",
    "fuse.unknown, FOREIGN",
    "fuse.hometree, HOMETREE"
  })
  void classifiesTheTopmostMountsInAVolume(String type, Kind expected) {
    String mountInfo =
        """
        1 0 8:1 / / rw - ext4 /dev/sda1 rw
        2 1 0:2 / /home rw shared:1 - nfs server:/home rw
        3 2 0:3 / /home/ann/my\\040mount rw - autofs systemd-1 rw
        4 3 0:4 / /home/ann/my\\040mount rw shared:2 master:1 - %s source rw
        5 2 0:5 / /home/anna/other rw - cifs //server/share rw
        """
            .formatted(type);

    assertThat(new MountTable(mountInfo).listMounts(Path.of("/home/ann")))
        .isEqualTo(
            Map.of(
                VolumePath.ROOT,
                new VolumeMount(2, Kind.FOREIGN),
                VolumePath.parse("my mount"),
                new VolumeMount(
                    4, expected, "", expected == Kind.POOL || type.equals("fuse.rclone"))));
  }
}
