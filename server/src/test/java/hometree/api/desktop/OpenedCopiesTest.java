package hometree.api.desktop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenedCopiesTest {
  private static final Instant CREATED = Instant.ofEpochSecond(1_000_000);

  @Test
  void deletesOnlyExpiredAndUnchangedCopies(@TempDir Path root) throws IOException {
    Path unchanged = writeFile(root.resolve("1000000-1/a.txt"), CREATED);
    Path edited = writeFile(root.resolve("1000000-2/a.txt"), CREATED.plusSeconds(60));
    Path savedBeside = writeFile(root.resolve("1000000-3/a (edited).txt"), CREATED.plusSeconds(60));
    Instant expiry = CREATED.plus(OpenedCopies.RETENTION);

    new OpenedCopies(root, InstantSource.fixed(expiry)).deleteExpiredCopies();
    assertThat(unchanged).exists();
    new OpenedCopies(root, InstantSource.fixed(expiry.plusSeconds(1))).deleteExpiredCopies();
    assertThat(unchanged.getParent()).doesNotExist();
    assertThat(edited).exists();
    assertThat(savedBeside).exists();
  }

  private static Path writeFile(Path file, Instant modified) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.setLastModifiedTime(Files.writeString(file, "text"), FileTime.from(modified));
  }
}
