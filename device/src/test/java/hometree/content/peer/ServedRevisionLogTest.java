package hometree.content.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServedRevisionLogTest {
  @TempDir Path directory;

  @Test
  void continuesAfterARestartWithoutGrowing() throws IOException {
    ServedRevisionLog log = openLog();
    long allocatedBytes = Files.size(directory.resolve("served"));
    log.appendRevision(createRevision(1, 10));
    openLog().appendRevision(createRevision(2, 10));

    assertThat(loadSequences()).containsExactly(1L, 2L);
    assertThat(directory.resolve("served")).hasSize(allocatedBytes);
    log.clearRevisions();
    assertThat(loadSequences()).isEmpty();
  }

  @Test
  void refusesARevisionThatExceedsItsSpace() throws IOException {
    ServedRevisionLog log = openLog();
    log.appendRevision(createRevision(1, 10));
    assertThatIOException().isThrownBy(() -> log.appendRevision(createRevision(2, 1 << 20)));
    assertThat(loadSequences()).containsExactly(1L);
  }

  private ServedRevisionLog openLog() throws IOException {
    ServedRevisionLog log = new ServedRevisionLog(directory.resolve("served"));
    var _ = log.loadRevisions();
    log.allocateSpace();
    return log;
  }

  private List<Long> loadSequences() throws IOException {
    return new ServedRevisionLog(directory.resolve("served"))
        .loadRevisions().stream().map(revision -> revision.id().sequence()).toList();
  }

  private static Revision createRevision(long sequence, int nameBytes) {
    Id id = new Id(7, sequence);
    Body body =
        new Body(RecordType.FILE, false, id, new byte[nameBytes], 1, 0, Body.NO_DATE, Id.NONE);
    return new Revision(RecordKey.ofEntity(id), id, 0, body);
  }
}
