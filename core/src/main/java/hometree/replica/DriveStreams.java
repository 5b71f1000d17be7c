package hometree.replica;

import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.log.Batch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Writes changes whose commit point is on a portable drive: the caller prepares a commit, makes it
 * durable there, and then applies it. Each drive has its own stream, so no other write waits for a
 * drive. Thread-safe, but not for the apply thread.
 */
public final class DriveStreams {
  /** The result of a transaction that is not yet durable. */
  public record PreparedCommit(List<Batch> batches, List<Mutation> localMutations) {
    public Id getLastChange() {
      return batches.getLast().getLast();
    }
  }

  private record OpenStream(StreamHeader header, Id lastPreparedChange) {}

  private final Replica replica;
  private final Map<Id, OpenStream> streamsByVolume = new ConcurrentHashMap<>();

  DriveStreams(Replica replica) {
    this.replica = replica;
  }

  /**
   * Runs {@code write}, which must make a change, on the calling thread. If the previous commit of
   * {@code volume} was never applied, its outcome is unknown and a new stream starts.
   */
  public synchronized PreparedCommit prepareCommit(Id volume, Consumer<Transaction> write) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    OpenStream open = streamsByVolume.get(volume);
    StreamHeader header =
        open != null
                && snapshot.covers(open.lastPreparedChange())
                && open.lastPreparedChange().sequence() <= Replica.STREAM_ROLLOVER_SEQUENCE
            ? open.header()
            : startStream(volume, snapshot);
    Transaction transaction =
        new Transaction(
            snapshot,
            header,
            replica.environment.wallClockMillis().getAsLong(),
            replica.changeGuard);
    write.accept(transaction);
    PreparedCommit commit =
        new PreparedCommit(
            replica.encodeBatches(header, transaction), transaction.getLocalMutations());
    streamsByVolume.put(volume, new OpenStream(header, commit.getLastChange()));
    return commit;
  }

  /**
   * Applies the consecutive {@code batches} of one commit on a drive, and returns once they are
   * visible.
   *
   * @throws HometreeException if the replica lacks a change that they follow, or cannot store them
   */
  public void applyBatches(List<Batch> batches) {
    while (!batches.isEmpty() && !replica.getSnapshot().covers(batches.getLast().getLast())) {
      // They share the queue of received batches, because a peer may supply them too.
      replica.write(transaction -> queueBatches(transaction.getSnapshot(), batches));
    }
  }

  boolean isOpen(long stream) {
    return StreamHeader.isDriveStream(stream)
        && streamsByVolume.values().stream().anyMatch(open -> open.header().stream() == stream);
  }

  private boolean queueBatches(ReplicaSnapshot snapshot, List<Batch> batches) {
    long stream = batches.getFirst().getFirst().stream();
    Id previous = new Id(stream, snapshot.getSequence(stream));
    for (Batch batch : batches) {
      if (!snapshot.covers(batch.getLast())) {
        if (!batch.getFirst().equals(previous.next())
            || !snapshot.covers(batch.getDependencies())) {
          throw new HometreeException(
              ErrorCode.REPLICA_BEHIND,
              "the batch at " + batch.getFirst() + " continues changes that this device lacks");
        }
        replica.receivedBatches.add(batch);
        previous = batch.getLast();
      }
    }
    return true;
  }

  /** Continues an ended drive stream, so that vectors do not grow with restarts. */
  private StreamHeader startStream(Id volume, ReplicaSnapshot snapshot) {
    streamsByVolume.remove(volume);
    Id predecessor =
        replica.listOwnHeads(snapshot).stream()
            .filter(head -> StreamHeader.isDriveStream(head.stream()) && !isOpen(head.stream()))
            .findFirst()
            .orElse(Id.NONE);
    return new StreamHeader(
        StreamHeader.createDriveStreamId(replica.environment.generateId()),
        replica.getDeviceId(),
        predecessor);
  }
}
