package hometree.mount;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangingFilesTest {
  @ParameterizedTest
  @CsvSource({"first, false", "second, true"})
  void onlyANewVersionRestartsTheRetention(String nextVersion, boolean isExpected) {
    AtomicLong nowNanos = new AtomicLong();
    ChangingFiles files = new ChangingFiles(nowNanos::get);
    files.recordVersion("/log", "first");
    nowNanos.addAndGet(ChangingFiles.RETENTION.toNanos());
    assertThat(files.containsPath("/log")).isTrue();

    files.recordVersion("/log", nextVersion);
    nowNanos.incrementAndGet();

    assertThat(files.containsPath("/log")).isEqualTo(isExpected);
  }
}
