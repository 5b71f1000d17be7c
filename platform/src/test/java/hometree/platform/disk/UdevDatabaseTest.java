package hometree.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UdevDatabaseTest {
  @Test
  void foldsEveryUuidAsExt4DoesAndIgnoresADamagedOne() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 1000; iteration++) {
      UUID uuid = new UUID(random.nextLong(), random.nextLong());
      StringBuilder entry = new StringBuilder("E:ID_FS_UUID_ENC=00\nE:ID_FS_UUID=" + uuid + "\n");
      assertThat(UdevDatabase.parseSerial(entry.toString()))
          .isEqualTo(
              Long.reverseBytes(uuid.getMostSignificantBits() ^ uuid.getLeastSignificantBits()));

      entry.setCharAt(entry.length() - 2 - random.nextInt(36), (char) ('g' + random.nextInt(20)));
      assertThat(UdevDatabase.parseSerial(entry.toString())).isZero();
    }
  }
}
