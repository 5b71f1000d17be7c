package hometree.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentTestBase;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Sha256;
import hometree.tree.copies.Fingerprint;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventCoalescerTest extends ContentTestBase {
  private long nowNanos;
  private List<Id> files;
  private EventCoalescer coalescer;

  @BeforeEach
  void sendFirstEvent() {
    files = Stream.of("a", "b", "c").map(name -> publishFile(name, new byte[1])).toList();
    var _ = nas.tree.getView().getCopyGroups();
    coalescer = new EventCoalescer(nas.tree, () -> nowNanos);
    assertThat(coalescer.shouldSendEvent(nas.replica.getSnapshot(), true)).isTrue();
  }

  @Test
  void announcesResultsWithoutAGroupOnlyOnceTheyHaveStopped() {
    for (int index = 0; index < files.size(); index++) {
      nowNanos += EventCoalescer.GROUP_INTERVAL.toNanos();
      assertThat(recordFingerprint(index, index, false)).isFalse();
    }

    assertThat(coalescer.shouldSendEvent(nas.replica.getSnapshot(), false)).isTrue();
    assertThat(coalescer.shouldSendEvent(nas.replica.getSnapshot(), false)).isFalse();
  }

  @Test
  void announcesAGroupWhileResultsKeepComing() {
    assertThat(recordFingerprint(0, 0, false)).isFalse();
    assertThat(recordFingerprint(1, 0, false)).isFalse();
    nowNanos += EventCoalescer.GROUP_INTERVAL.toNanos();

    assertThat(recordFingerprint(2, 1, false)).isTrue();
  }

  @Test
  void announcesAWithdrawalAndAnyOtherChangeAtOnce() {
    assertThat(recordFingerprint(0, 0, false)).isFalse();
    assertThat(recordFingerprint(0, 0, true)).isTrue();
    publishFile("d", new byte[1]);

    assertThat(coalescer.shouldSendEvent(nas.replica.getSnapshot(), true)).isTrue();
  }

  /** Returns whether an event follows. */
  private boolean recordFingerprint(int index, int content, boolean isWithdrawn) {
    Id file = files.get(index);
    Body body =
        Fingerprint.ofWholeFile(Sha256.computeDigest(new byte[] {(byte) content})).encodeBody(file);
    nas.replica.write(transaction ->
        transaction.put(
            new RecordKey(file, Fields.FINGERPRINT), isWithdrawn ? body.asDeleted() : body));
    return coalescer.shouldSendEvent(nas.replica.getSnapshot(), true);
  }
}
