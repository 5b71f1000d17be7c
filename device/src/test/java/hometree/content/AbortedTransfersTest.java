package hometree.content;

import static hometree.testing.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.AbortedTransfers.Transfer;
import hometree.model.Id;
import hometree.model.Revision;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbortedTransfersTest extends ContentTestBase {
  private static final int FILE_BYTES = 1000;

  @TempDir Path directory;
  private long nowMillis;
  private AbortedTransfers transfers;
  private Revision oldRevision;
  private Revision newRevision;

  @BeforeEach
  void createRevisions() {
    Id file = nas.volume.createFile("film", new byte[FILE_BYTES]);
    oldRevision = ListedFile.resolve(nas.replica.getSnapshot(), file).revision();
    nas.volume.saveFile(file, new byte[FILE_BYTES]);
    newRevision = ListedFile.resolve(nas.replica.getSnapshot(), file).revision();
    restartDevice();
  }

  @Test
  void downloadIsRememberedDaysAfterACrash() {
    startTransfer(oldRevision, 0, false);
    nowMillis += Duration.ofDays(3).toMillis();
    restartDevice();

    assertThat(isRefused(500)).isTrue();
    assertThat(transfers.mayResumeOtherVersion("other", newRevision, 500)).isFalse();
    assertThat(transfers.mayResumeOtherVersion("curl", oldRevision, 500)).isFalse();
  }

  @Test
  void resumedDownloadIsRememberedUpToItsLastSentByte() {
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 100);
    transfers.abortTransfer(startTransfer(oldRevision, 100, true), 500);
    passRetention();
    restartDevice();

    assertThat(isRefused(500)).isTrue();
    assertThat(isRefused(501)).isFalse();
  }

  @Test
  void finishedDownloadIsForgotten() {
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 100);
    transfers.finishTransfer(startTransfer(oldRevision, 100, true), true);

    assertThat(isRefused(50)).isFalse();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void secondReaderEndsTheRefusalOfADownloadOnlyAfterTheRetention() {
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 500);
    startTransfer(newRevision, 0, true);
    assertThat(isRefused(500)).isTrue();

    passRetention();
    assertThat(isRefused(500)).isFalse();
  }

  @Test
  void playerSeeksOnceItHasOpenedTheNewVersion() {
    transfers.abortTransfer(startTransfer(oldRevision, 0, true), 500);
    assertThat(isRefused(500)).isTrue();

    startTransfer(newRevision, 0, true);
    assertThat(isRefused(500)).isFalse();
  }

  /** The device sees the same events if the client got every byte and now wants a range. */
  @Test
  void downloadThatWasLostInTheSocketsBuffersIsNotResumed() {
    transfers.finishTransfer(startTransfer(oldRevision, 0, false), true);

    expectFailure("to be true", () -> assertThat(isRefused(500)).isTrue());
  }

  private Transfer startTransfer(Revision revision, long position, boolean hasRange) {
    return transfers.startTransfer("curl", revision, position, FILE_BYTES, hasRange);
  }

  private boolean isRefused(long position) {
    return transfers.mayResumeOtherVersion("curl", newRevision, position);
  }

  private void passRetention() {
    nowMillis += AbortedTransfers.RETENTION.toMillis() + 1;
  }

  private void restartDevice() {
    transfers = new AbortedTransfers(directory, () -> nowMillis);
  }
}
