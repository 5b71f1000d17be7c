package hometree.replica;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import hometree.store.log.Batch;
import hometree.store.log.ChunkCodec;
import hometree.store.log.Manifest;
import hometree.store.log.StreamChains;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that some member lacks, for carrying to it without a network.
 *
 * @param base what an importer must already hold
 * @param vector the exporter's full vector, which an importer holds afterwards
 * @param confirmations what the exporter knows the other members to hold. Without them, a bundle in
 *     return would repeat for ever what the importer has not seen those members confirm
 * @param streams the header of each stream in {@code vector}
 * @param checkpoint present when the exporter's log does not reach back far enough; {@code batches}
 *     then follow it
 */
public record Bundle(
    DeviceId exporter,
    VersionVector base,
    VersionVector vector,
    List<Confirmation> confirmations,
    List<StreamHeader> streams,
    List<Batch> batches,
    @Nullable Manifest checkpoint,
    List<byte[]> chunks) {

  /**
   * A bundle is held in memory. This is 64 MB with a 256 MB heap, about twice a complete bundle of
   * 3 million files.
   */
  public static final long MAX_BYTES = ResourceBudget.PROCESS.getShareBytes(HeapShare.JOBS);

  /** {@code vector} is compressed. */
  public record Confirmation(DeviceId device, VersionVector vector) {}

  /** Returns the number of changes between {@link #base} and {@link #vector}. */
  public long countChanges() {
    return vector.countChanges() - base.countChanges();
  }

  /** Returns whether {@code device} is the exporter, or has confirmed {@link #base} to it. */
  public boolean wasBaseHeldBy(DeviceId device) {
    return exporter.equals(device)
        || confirmations.stream().anyMatch(confirmation -> confirmation.device().equals(device));
  }

  /** Returns the changes that this bundle proves {@code device} to have held. */
  public VersionVector computeHeldVector(DeviceId device) {
    return exporter.equals(device)
        ? vector
        : confirmations.stream()
            .filter(confirmation -> confirmation.device().equals(device))
            .map(confirmation -> confirmation.vector().join(base))
            .reduce(VersionVector.EMPTY, VersionVector::join);
  }

  /** Throws {@code limit_exceeded} if {@code byteCount} exceeds {@link #MAX_BYTES}. */
  public static void requireSize(long byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the bundle has at least %d MB and the limit is %d MB, a quarter of the heap: raise -Xmx in HOMETREE_JAVA_OPTS, or sync over a network"
              .formatted(Math.ceilDiv(byteCount, 1 << 20), MAX_BYTES >> 20));
    }
  }

  /**
   * Decodes and visits each change, and each leaf of the checkpoint. Throws {@link
   * MalformedDataException}.
   */
  public void forEachRevision(Consumer<Revision> action) {
    batches.forEach(
        batch -> batch.decodeChanges().forEach(change -> action.accept(change.revision())));
    for (int index = 0; checkpoint != null && index < chunks.size(); index++) {
      ChunkCodec.decode(checkpoint, index, chunks.get(index))
          .forEach(state -> state.leaves().forEach(action));
    }
  }

  /**
   * Returns this bundle with {@code prepared}, which follow {@link #vector}. An import ignores
   * them.
   */
  public Bundle withPreparedBatches(List<Batch> prepared) {
    List<Batch> all = Stream.concat(batches.stream(), prepared.stream()).toList();
    return new Bundle(exporter, base, vector, confirmations, streams, all, checkpoint, chunks);
  }

  public List<Batch> listPreparedBatches() {
    return batches.stream().filter(batch -> !vector.covers(batch.getLast())).toList();
  }

  /** Returns a descriptor, then the batches and the chunks, which are not copied. */
  public List<byte[]> encodeParts() {
    List<byte[]> parts = new ArrayList<>();
    parts.add(
        StreamChains.writeHeaders(
                new ByteWriter().writeDeviceId(exporter).writeVector(base).writeVector(vector),
                streams)
            .writeBytes(checkpoint == null ? new byte[0] : checkpoint.encode())
            .writeList(
                confirmations,
                (writer, item) -> writer.writeDeviceId(item.device()).writeVector(item.vector()))
            .writeVarint(batches.size())
            .toChecksummedArray());
    batches.forEach(batch -> parts.add(batch.getBytes()));
    parts.addAll(chunks);
    return parts;
  }

  /** Decodes the result of {@link #encodeParts}. Throws {@link MalformedDataException}. */
  public static Bundle decodeParts(List<byte[]> parts) {
    if (parts.isEmpty()) {
      throw new MalformedDataException("the bundle has no descriptor");
    }
    ByteReader reader = ByteReader.ofChecksummed(parts.getFirst());
    DeviceId exporter = reader.readDeviceId();
    VersionVector base = reader.readVector();
    VersionVector vector = reader.readVector();
    List<StreamHeader> streams = StreamChains.readHeaders(reader);
    Manifest checkpoint = decodeManifest(reader.readBytes());
    List<Confirmation> confirmations =
        reader.readList(item -> new Confirmation(item.readDeviceId(), item.readVector()));
    int firstChunkIndex = 1 + reader.readCount(parts.size() - 1);
    reader.expectEnd();
    List<Batch> batches = parts.subList(1, firstChunkIndex).stream().map(Batch::new).toList();
    List<byte[]> chunks = parts.subList(firstChunkIndex, parts.size());
    if (chunks.size() != (checkpoint == null ? 0 : checkpoint.chunks().size())) {
      throw new MalformedDataException("the bundle's chunks do not match its manifest");
    }
    return new Bundle(exporter, base, vector, confirmations, streams, batches, checkpoint, chunks);
  }

  /**
   * Reads what {@code replica} holds beyond the full vector {@code heldByAll}.
   *
   * @param checkpointId the ID of the checkpoint to write if no stored one will do
   */
  public static Bundle export(
      Replica replica,
      VersionVector heldByAll,
      List<Confirmation> confirmations,
      long checkpointId) {
    ReplicaStorage storage = replica.storage;
    Bundle logged = tryExportLog(replica, replica.getSnapshot(), heldByAll, confirmations);
    if (logged != null) {
      return logged;
    }
    // Holding the monitor keeps compaction from deleting what is being read.
    synchronized (storage) {
      ReplicaSnapshot snapshot = replica.getSnapshot();
      VersionVector vector = snapshot.getFullVector();
      List<StreamHeader> streams = StreamChains.sortHeaders(snapshot.getStreamHeaders());

      Manifest manifest = storage.checkpoints.findWholeCheckpoint(VersionVector.EMPTY);
      List<Batch> batches =
          manifest == null ? null : readBatches(storage, manifest.vector(), vector);
      if (manifest == null || batches == null || !vector.covers(manifest.vector())) {
        manifest =
            storage.writeCheckpoint(
                snapshot, checkpointId, replica.environment.backgroundExecutor(), () -> {});
        batches = List.of();
      }
      requireSize(manifest.getByteCount() + countBytes(batches));
      return new Bundle(
          replica.getDeviceId(),
          VersionVector.EMPTY,
          vector,
          confirmations,
          streams,
          batches,
          manifest,
          readChunks(storage, manifest));
    }
  }

  /**
   * Returns the batches from {@code from} to {@code to}, or null if the log lacks any or they
   * exceed {@link #MAX_BYTES}.
   */
  private static @Nullable List<Batch> readBatches(
      ReplicaStorage storage, VersionVector from, VersionVector to) {
    List<Batch> batches = new ArrayList<>();
    long remainingBytes = MAX_BYTES;
    for (Id last : to.getEntries()) {
      if (!from.covers(last)) {
        Id first = new Id(last.stream(), from.getSequence(last.stream()) + 1);
        List<Batch> run =
            storage.log.readBatches(
                first,
                last.sequence(),
                (int) Math.min(remainingBytes, Integer.MAX_VALUE),
                Integer.MAX_VALUE);
        batches.addAll(run);
        remainingBytes -= countBytes(run);
        if (remainingBytes < 0 || batches.isEmpty() || !batches.getLast().getLast().equals(last)) {
          return null;
        }
      }
    }
    return batches;
  }

  /**
   * Returns null unless the log has all changes after {@code base}. Never waits for a checkpoint.
   */
  private static @Nullable Bundle tryExportLog(
      Replica replica,
      ReplicaSnapshot snapshot,
      VersionVector base,
      List<Confirmation> confirmations) {
    VersionVector vector = snapshot.getFullVector();
    List<StreamHeader> streams = StreamChains.sortHeaders(snapshot.getStreamHeaders());
    List<Batch> batches = readBatches(replica.storage, base, vector);
    return batches == null
        ? null
        : new Bundle(
            replica.getDeviceId(), base, vector, confirmations, streams, batches, null, List.of());
  }

  private static long countBytes(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::getByteCount).sum();
  }

  private static List<byte[]> readChunks(ReplicaStorage storage, Manifest manifest) {
    List<byte[]> chunks = new ArrayList<>();
    for (int index = 0; index < manifest.chunks().size(); index++) {
      chunks.add(storage.checkpoints.readStoredChunk(manifest.checkpointId(), index));
      ChunkCodec.verify(manifest.checkpointId(), index, chunks.getLast());
    }
    return chunks;
  }

  private static @Nullable Manifest decodeManifest(byte[] bytes) {
    return bytes.length == 0 ? null : Manifest.decode(bytes);
  }
}
