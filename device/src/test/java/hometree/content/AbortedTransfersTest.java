package hometree.content;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.AbortedTransfers.Request;
import hometree.content.AbortedTransfers.Transfer;
import hometree.model.Id;
import hometree.model.Revision;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    assertThat(isRefused("other", newRevision, 500, FILE_BYTES)).isFalse();
    assertThat(isRefused("curl", oldRevision, 500, FILE_BYTES)).isFalse();
  }

  @Test
  void responseWithoutAByteRefusesNoRange() {
    Request request = new Request("curl", "/film", oldRevision, 0, 0, false, false);
    transfers.finishTransfer(transfers.startTransfer(request), true);

    assertThat(isRefused("curl", newRevision, 0, 1)).isFalse();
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
  void finishedDownloadIsForgottenOnceItIsRepeatedAndTheRetentionHasPassed() {
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 100);
    transfers.finishTransfer(startTransfer(oldRevision, 100, true), true);
    passRetention();
    assertThat(isRefused(50)).isTrue();
    assertThat(isRefused(100)).isTrue();
    transfers.finishTransfer(startTransfer(newRevision, 0, true), true);
    passRetention();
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

  @Test
  void downloadThatWasLostInTheSocketsBuffersIsNotResumed() {
    transfers.finishTransfer(startTransfer(oldRevision, 0, false), true);
    restartDevice();
    assertThat(isRefused(500)).isTrue();
    assertThat(isRefused(500)).as("a repeated attempt").isTrue();
    passRetention();
    assertThat(isRefused(500)).as("after the retention").isTrue();
    assertThat(isRefused(FILE_BYTES)).as("an attempt to append").isTrue();
  }

  @Test
  void previewOfTheFirstBytesIsRepeatedAfterAChange() {
    transfers.finishTransfer(
        transfers.startTransfer(new Request("curl", "/film", oldRevision, 0, 100, true, false)),
        false);

    assertThat(isRefused("curl", newRevision, 0, 100)).isFalse();
  }

  @Test
  void finishedResponsesEvictNoUnfinishedDownload() {
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 500);
    Request request = new Request("other", "/film", newRevision, 0, FILE_BYTES, false, false);
    for (int index = 0; index < 1100; index++) {
      transfers.finishTransfer(transfers.startTransfer(request), true);
    }

    assertThat(isRefused(500)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"curl, true", "thumbnailer, false"})
  void abortedResponsesOfAnotherKindOrProgramEvictNoDownload(String userAgent, boolean hasRange) {
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 500);
    abortResponses(userAgent, hasRange, 1100);

    assertThat(isRefused(500)).isTrue();
    assertThat(isRefused(500)).isTrue();
  }

  @Test
  void oldestDownloadsAreEvictedFirstAfterARestart() {
    abortResponses("curl", false, 1023);
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 500);
    restartDevice();
    abortResponses("curl", false, 1023);
    passRetention();

    assertThat(isRefused(500)).isTrue();
  }

  /** A resumption asks for the rest of the file. */
  @Test
  void boundedRangeAfterTheRetentionOfAFinishedDownloadIsANewRead() {
    transfers.finishTransfer(startTransfer(oldRevision, 0, false), true);
    passRetention();
    assertThat(isRefused("curl", newRevision, 500, 600)).isFalse();
  }

  /** It can arrive before the first part, which supersedes the finished download. */
  @Test
  void lastPartOfAParallelDownloadIsNoResumptionOfAFinishedOne() {
    transfers.finishTransfer(startTransfer(oldRevision, 0, false), true);
    passRetention();
    Request lastPart = new Request("curl", "/film", newRevision, 500, FILE_BYTES, true, false);

    assertThat(transfers.tryAdmitRequest(lastPart)).isTrue();
    assertThat(isRefused(500)).isTrue();
  }

  @Test
  void abortedPartAfterAFinishedDownloadIsForgottenAsAPlayersRangeIs() {
    transfers.finishTransfer(startTransfer(oldRevision, 0, false), true);
    Request part = new Request("curl", "/film", oldRevision, 100, 600, true, false);
    transfers.abortTransfer(transfers.startTransfer(part), 550);
    passRetention();

    assertThat(isRefused("curl", newRevision, 500, 600)).isFalse();
  }

  @Test
  void rangeOfAnEvictedDownloadIsANewRead() {
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 500);
    abortResponses("curl", false, 1024);
    passRetention();

    assertThat(isRefused(500)).isFalse();
  }

  @Test
  void rangeThroughAnotherDeviceIsANewRead(@TempDir Path otherDirectory) {
    transfers.abortTransfer(startTransfer(oldRevision, 0, false), 500);
    transfers = new AbortedTransfers(otherDirectory, () -> nowMillis);

    assertThat(isRefused(500)).isFalse();
  }

  private void abortResponses(String userAgent, boolean hasRange, int count) {
    Request request =
        new Request(userAgent, "/film", oldRevision, 0, FILE_BYTES, hasRange, hasRange);
    for (int index = 0; index < count; index++) {
      transfers.abortTransfer(transfers.startTransfer(request), 1);
      nowMillis++;
    }
  }

  private Transfer startTransfer(Revision revision, long position, boolean hasRange) {
    return transfers.startTransfer(
        new Request("curl", "/film", revision, position, FILE_BYTES, hasRange, hasRange));
  }

  private boolean isRefused(long position) {
    return isRefused("curl", newRevision, position, FILE_BYTES);
  }

  private boolean isRefused(
      String userAgent, Revision revision, long startPosition, long endPosition) {
    return !transfers.tryAdmitRequest(
        new Request(
            userAgent,
            "/film",
            revision,
            startPosition,
            endPosition,
            true,
            endPosition == FILE_BYTES));
  }

  private void passRetention() {
    nowMillis += AbortedTransfers.RETENTION.toMillis() + 1;
  }

  private void restartDevice() {
    transfers = new AbortedTransfers(directory, () -> nowMillis);
  }
}
