package hometree.sync.peer;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import hometree.store.log.Batch;
import hometree.store.log.Manifest;
import java.util.List;
import java.util.stream.LongStream;

/** One frame of the peer protocol. */
public sealed interface Message {
  /** Returns the streams that the receiver of {@code message} has to keep on its heap. */
  static LongStream listAnnouncedStreams(Message message) {
    return switch (message) {
      case Hello hello -> hello.vector().getEntries().stream().mapToLong(Id::stream);
      case Have have -> have.entries().getEntries().stream().mapToLong(Id::stream);
      case Headers headers -> headers.headers().stream().mapToLong(StreamHeader::stream);
      case Confirmed confirmed -> confirmed.vector().getEntries().stream().mapToLong(Id::stream);
      case Push push -> LongStream.of(push.batch().getFirst().stream());
      case Holders holders -> LongStream.of(holders.last().stream());
      case ManifestResponse response ->
          response.manifest().streams().stream().mapToLong(StreamHeader::stream);
      default -> LongStream.empty();
    };
  }

  /**
   * The first message in each direction.
   *
   * @param vector the sender's compressed vector
   * @param confirmed what the receiver once confirmed and the sender holds; a receiver that lacks
   *     any of it was rolled back
   * @param runId random per process, so that nothing known of one run is applied to a restored or
   *     cloned disk
   */
  record Hello(VersionVector vector, VersionVector confirmed, long runId, Status status)
      implements Message {}

  /**
   * Keeps a link alive, and tells when the sender has finished recovering.
   *
   * @param hasFastLink whether any link of the sender has measured as fast. A receiver behind a
   *     slow link cannot measure that itself
   * @param leafHashSum the digest of the sender's records at the vector that it has announced
   * @param changeCount the number of changes in that vector
   * @param blockers what the batches wait for that the sender has received and not applied, at most
   *     {@link #MAX_BLOCKERS} changes; {@link Id#NONE} if one of them may wait for none
   * @param unappliedChanges the last changes of those batches, and of a running state transfer
   * @param knownMembers the members that the sender may be waiting for; empty unless it recovers
   */
  record Status(
      long wallClockMillis,
      boolean isRecovering,
      boolean hasFastLink,
      long leafHashSum,
      long changeCount,
      List<Id> blockers,
      VersionVector unappliedChanges,
      List<DeviceId> knownMembers,
      Probe probe)
      implements Message {
    public static final int MAX_BLOCKERS = 16;
  }

  /** The role of a {@link Status} in a round trip. Each request gets exactly one reply. */
  enum Probe {
    NONE,
    REQUEST,
    REPLY
  }

  /**
   * Asks for the records in the buckets whose hash sum at {@code vector} differs; see {@code
   * DivergenceRepair}.
   */
  record RecordRequest(VersionVector vector, List<Long> bucketSums) implements Message {}

  /** The leaves of every record in {@code buckets}, which are some of those that differ. */
  record RecordResponse(VersionVector vector, List<Integer> buckets, List<Revision> leaves)
      implements Message {}

  /** The entries of the sender's compressed vector that advanced since it last announced them. */
  record Have(VersionVector entries) implements Message {}

  /**
   * The sender can answer requests up to {@code last}, possibly with stripped batches. It has not
   * saved them, so this confirms nothing, and it may answer {@code BUSY} instead.
   */
  record Offer(Id last) implements Message {}

  /** Asks for the header of each stream and its predecessors, up to {@code depth} per stream. */
  record HeaderRequest(List<Long> streams, int depth) implements Message {
    /** Enough for a device that was away for a few days. */
    public static final int INITIAL_DEPTH = 16;

    public static final int MAX_DEPTH = 8192;
  }

  record Headers(List<StreamHeader> headers) implements Message {}

  /**
   * Asks for the batches that start within {@code changeCount} changes from {@code first}, up to
   * about {@code creditBytes}.
   *
   * @param heldSequence the end of the stream's prefix that the requester has received
   * @param isLinkFast whether the latest responses arrived so quickly that the sender's uplink can
   *     serve several peers at once
   * @param acceptsStripped whether to answer with {@link Batch#stripInheritedValues}
   */
  record BatchRequest(
      Id first,
      int changeCount,
      int creditBytes,
      long heldSequence,
      boolean isLinkFast,
      boolean acceptsStripped)
      implements Message {}

  /** Answers a {@link BatchRequest}; {@code batches} is empty unless it was {@code SERVED}. */
  record BatchResponse(Id first, Outcome outcome, List<Batch> batches) implements Message {}

  enum Outcome {
    SERVED,
    /**
     * The sender is uploading this stream to another peer, which will relay it, or has too much to
     * send.
     */
    BUSY,
    /** The sender's log lacks the batch, so only its checkpoint can supply the change. */
    TRIMMED
  }

  /** Measures the round trip. It is answered without waiting for the apply thread. */
  record Ping(long sentAtNanos) implements Message {}

  /** Repeats the time of a {@link Ping}, and adds that of its arrival by the receiver's clock. */
  record Pong(long sentAtNanos, long receivedAtNanos) implements Message {}

  /** Measures the rate of a link. It is answered without waiting for the apply thread. */
  record PaddingRequest() implements Message {}

  /** Is encoded with {@link #BYTE_COUNT} bytes that have no meaning. */
  record PaddingResponse() implements Message {
    public static final int BYTE_COUNT = 32 << 10;
  }

  /** A small new batch of the sender's own, which saves the round trip of a request. */
  record Push(Batch batch) implements Message {}

  /** Names the runs that have announced the sender's change {@code last} to it. */
  record Holders(Id last, List<Long> runIds) implements Message {}

  /** Asks for the manifest of a checkpoint that covers {@code required} and has enough changes. */
  record ManifestRequest(VersionVector required, long minChangeCount) implements Message {
    public boolean isSatisfiedBy(Manifest manifest) {
      return manifest.vector().covers(required)
          && manifest.vector().countChanges() >= minChangeCount;
    }
  }

  /** While {@code manifest} is incomplete, repeating the request returns more of its chunks. */
  record ManifestResponse(Manifest manifest) implements Message {}

  /**
   * Asks for one chunk of a checkpoint.
   *
   * @param held a vector compressed by the checkpoint's stream table; the response may leave out
   *     the records all of whose leaves it covers
   * @param acceptsStripped whether the requester holds every earlier chunk unfiltered, and expects
   *     the result of {@code HashRanges.stripChunk}
   */
  record ChunkRequest(long checkpointId, int index, VersionVector held, boolean acceptsStripped)
      implements Message {}

  /** Repeats {@code request}, so that a late response is never taken for a less filtered one. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record ChunkResponse(ChunkRequest request, byte[] bytes) implements Message {}

  /** The requested checkpoint is not started or was replaced; ask for a manifest again later. */
  record CheckpointUnavailable() implements Message {}

  /**
   * What a third device has confirmed. With it, the receiver can tell when that one is rolled back.
   */
  record Confirmed(DeviceId device, VersionVector vector) implements Message {}

  /**
   * The clock of {@code device} minus the sender's.
   *
   * @param changeCount what {@code device} reported when it was measured, which orders measurements
   *     without any clock
   */
  record Skew(DeviceId device, long millis, long changeCount) {
    public static Skew readFrom(ByteReader reader) {
      return new Skew(reader.readDeviceId(), reader.readSignedVarint(), reader.readVarint());
    }

    public void writeTo(ByteWriter writer) {
      writer.writeDeviceId(device).writeSignedVarint(millis).writeVarint(changeCount);
    }
  }

  /** The skews of third devices, which the receiver may never be connected to. */
  record Skews(List<Skew> skews) implements Message {}
}
