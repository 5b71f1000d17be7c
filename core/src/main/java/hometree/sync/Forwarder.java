package hometree.sync;

import hometree.model.Id;
import hometree.replica.Replica;
import hometree.store.log.Batch;
import hometree.sync.peer.Message.Offer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;

/**
 * Offers the batches of a backlog that this device has received but not applied yet, so that its
 * peers wait for its link and not for its processor. An offer confirms nothing: the batches are
 * durable at their source. See {@code journal/forwarding.md}.
 *
 * <p>The methods that read batches are thread-safe; the others belong to the apply thread.
 */
final class Forwarder {
  /** A device that is behind this many other relays, as one on a slow link is, offers nothing. */
  private static final int MAX_EARLIER_RELAY_COUNT = 3;

  private final Replica replica;
  private final Collection<PeerSession> sessions;

  /** By their first change. The replica's queue holds them too, and bounds their size. */
  private final ConcurrentNavigableMap<Id, Batch> batches = new ConcurrentSkipListMap<>();

  Forwarder(Replica replica, Collection<PeerSession> sessions) {
    this.replica = replica;
    this.sessions = sessions;
  }

  /** Adds a queued batch that continues what this device holds of its stream. */
  void addBatch(Batch batch) {
    batches.put(batch.getFirst(), batch);
  }

  /** Follows a commit of {@code appliedBatches}, so that a reader finds each here or in the log. */
  void removeBatches(List<Batch> appliedBatches) {
    appliedBatches.forEach(batch -> batches.remove(batch.getFirst()));
  }

  /** Drops the batches that have left the replica's queue without a commit. */
  void removeUnqueuedBatches() {
    batches.values().removeIf(batch -> !replica.receivedBatches.contains(batch));
  }

  /** Tells the peers that lack much of {@code stream}, or its end, what this device can send. */
  void sendOffers(long stream) {
    long sequence = findLastSequence(stream);
    if (sequence - replica.getSnapshot().getSequence(stream)
        < replica.environment.limits().bulkChanges()) {
      return;
    }
    long holderCount =
        sessions.stream().filter(peer -> peer.getServableSequence(stream) >= sequence).count();
    // One of the holders is the stream's origin.
    if (holderCount > MAX_EARLIER_RELAY_COUNT) {
      return;
    }
    boolean isComplete = sessions.stream().allMatch(peer -> peer.getSequence(stream) <= sequence);
    int minAdvance = isComplete ? 1 : replica.environment.limits().commitChanges() / 2;
    for (PeerSession peer : sessions) {
      long known = Math.max(peer.getServableSequence(stream), peer.sentOffers.getSequence(stream));
      if (peer.isReady() && sequence - known >= minAdvance) {
        peer.sentOffers.setSequence(stream, sequence);
        peer.send(new Offer(new Id(stream, sequence)));
      }
    }
  }

  /** Returns the last unapplied change of {@code stream} that can be forwarded, or 0. */
  long findLastSequence(long stream) {
    Map.Entry<Id, Batch> last = batches.floorEntry(new Id(stream, Id.MAX_SEQUENCE));
    return last != null && last.getKey().stream() == stream
        ? last.getValue().getLast().sequence()
        : 0;
  }

  /** As {@code ChangeLog.findBatchBoundary}. */
  Id findBatchBoundary(Id id) {
    Map.Entry<Id, Batch> previous = batches.lowerEntry(id);
    return previous != null && previous.getValue().getLast().compareTo(id) >= 0
        ? previous.getValue().getLast().next()
        : id;
  }

  /** As {@code ChangeLog.readBatches}. A batch that arrived stripped stays so. */
  List<Batch> readBatches(Id first, int maxBytes, int maxChanges, UnaryOperator<Batch> converter) {
    List<Batch> result = new ArrayList<>();
    long byteCount = 0;
    for (Batch batch = batches.get(first);
        batch != null
            && byteCount < maxBytes
            && batch.getFirst().sequence() - first.sequence() < maxChanges;
        batch = batches.get(batch.getLast().next())) {
      result.add(converter.apply(batch));
      byteCount += result.getLast().getByteCount();
    }
    return result;
  }
}
