package hometree.scan.diff;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.scan.DriveBundles;
import hometree.scan.baseline.Baseline;
import hometree.scan.record.Records;
import hometree.store.KeySpace;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the inode identities of a portable volume's entries to its next host, which could
 * otherwise not tell the move of an entry that it has never seen from a save. For the scanner's
 * thread.
 *
 * <pre>
 * sum of the entries' hashes (8 bytes), identity of the root (8)
 * for each entry: identity (8), stream (8), sequence number (4), hash of the revision (4)
 * 0 (8)
 * </pre>
 */
public final class InodeFile {
  private static final Logger logger = LoggerFactory.getLogger(InodeFile.class);
  private static final int ENTRY_BYTES = 24;

  private record Entry(long identity, Id id, int revisionHash) {
    long computeHash() {
      return HashCommon.murmurHash3(identity + revisionHash);
    }

    /** Returns whether the record is live, and still has the revision that saw {@code identity}. */
    boolean isCurrent(ReplicaSnapshot snapshot) {
      int row = Records.findRow(snapshot, id);
      return row != RecordTable.NONE
          && snapshot.isLive(row)
          && new Baseline(identity, 0, revisionHash, 0)
              .isBoundTo(snapshot.getTable().getRevisionId(row));
    }
  }

  private final ScanContext context;
  private final DriveBundles drive;
  private final Path root;
  private @Nullable VersionVector comparedVector;
  private long nextUpdateNanos;

  public InodeFile(ScanContext context, DriveBundles drive, Path root) {
    this.context = context;
    this.drive = drive;
    this.root = root;
    nextUpdateNanos = context.environment().getMonotonicNanos();
  }

  /**
   * Replaces the file if the baselines differ from it. Call it only between full passes.
   *
   * @param isUrgent whether to disregard the limit on the write rate
   */
  public void updateFile(long rootIdentity, boolean isUrgent) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    long nowNanos = context.environment().getMonotonicNanos();
    boolean isDue =
        nowNanos - nextUpdateNanos >= 0 && !Objects.equals(snapshot.getVector(), comparedVector);
    if (!context.isPortable() || !(isUrgent || isDue)) {
      return;
    }
    Duration interval =
        Duration.ofSeconds((long) ENTRY_BYTES * context.baselines().getSize())
            .dividedBy(DriveBundles.AVERAGE_WRITE_BYTES_PER_SECOND);
    nextUpdateNanos = nowNanos + interval.toNanos();
    long hashSum = streamEntries(snapshot).mapToLong(Entry::computeHash).sum();
    try {
      // The hashes do not cover the IDs, but an entry with a damaged ID is not current.
      if (hashSum != readHashSum(rootIdentity, entry -> entry.isCurrent(snapshot))) {
        drive.replaceInodeFile(root, output -> writeFile(output, snapshot, hashSum, rootIdentity));
      }
      storeKnownHashSum(hashSum);
      comparedVector = snapshot.getVector();
    } catch (IOException e) {
      logger.debug("cannot write the inode file of {}", root, e);
    }
  }

  /**
   * Gives the entries whose current revision this device has not scanned their identities. An
   * intact file that another host has written since the last scan replaces the other baselines too.
   *
   * @param isNewRoot whether the baselines, if any, are those of another copy of the volume
   */
  void adoptIdentities(long rootIdentity, boolean isNewRoot) {
    if (!context.isPortable()) {
      return;
    }
    ReplicaSnapshot snapshot = context.getSnapshot();
    long hashSum = readHashSum(rootIdentity, _ -> true);
    boolean isIntact = hashSum != 0;
    try (DataInputStream input = openFile()) {
      var _ = readHeader(input, rootIdentity);
      Long knownHashSum = findKnownHashSum();
      boolean areBaselinesOutdated =
          isNewRoot || (isIntact && knownHashSum != null && knownHashSum != hashSum);
      for (Entry entry = readEntry(input); entry != null; entry = readEntry(input)) {
        if (entry.isCurrent(snapshot)
            && (areBaselinesOutdated || findEntry(snapshot, entry.id()) == null)
            && !hasLiveEntry(snapshot, entry.identity())) {
          ForkRepair.adoptIdentity(context, entry.id(), entry.identity());
        }
      }
      context.batch().commit();
      if (isIntact) {
        storeKnownHashSum(hashSum);
      }
    } catch (IOException e) {
      logger.debug("cannot read the inode file of {}", root, e);
    }
    context.batch().commit();
  }

  /** Returns the sum in the file that this device last adopted or wrote, or null. */
  private @Nullable Long findKnownHashSum() {
    byte[] value = context.replica().getStore().get(createKey());
    return value == null ? null : new ByteReader(value).readLong();
  }

  private void storeKnownHashSum(long hashSum) {
    if (!Objects.equals(findKnownHashSum(), hashSum)) {
      byte[] value = new ByteWriter().writeLong(hashSum).toByteArray();
      try {
        context.replica().getStore().putDurably(createKey(), value);
      } catch (HometreeException e) {
        // A full state directory must not stop a scan that has nothing else to store.
        logger.debug("cannot store the hash of the inode file of {}", root, e);
      }
    }
  }

  private byte[] createKey() {
    return KeySpace.SCAN.startKey().writeByte('i').writeId(context.volume()).toByteArray();
  }

  private boolean hasLiveEntry(ReplicaSnapshot snapshot, long identity) {
    return context.baselines().findByIdentity(identity).stream()
        .anyMatch(id -> !Records.isDeleted(snapshot, id));
  }

  private @Nullable Entry findEntry(ReplicaSnapshot snapshot, Id id) {
    Baseline baseline = context.baselines().find(id);
    if (baseline == null || baseline.hasFlag(Baseline.AMBIGUOUS_IDENTITY | Baseline.MOUNT_POINT)) {
      return null;
    }
    Entry entry = new Entry(baseline.identity(), id, baseline.revisionHash());
    return entry.isCurrent(snapshot) ? entry : null;
  }

  private Stream<Entry> streamEntries(ReplicaSnapshot snapshot) {
    return context
        .baselines()
        .streamIds()
        .map(id -> findEntry(snapshot, id))
        .filter(Objects::nonNull);
  }

  /**
   * Returns the sum of no entries, 0, if the file is absent, damaged or of another root, or an
   * entry fails {@code isValid}.
   */
  private long readHashSum(long rootIdentity, Predicate<Entry> isValid) {
    try (DataInputStream input = openFile()) {
      long expectedSum = readHeader(input, rootIdentity);
      long hashSum = 0;
      for (Entry entry = readEntry(input); entry != null; entry = readEntry(input)) {
        if (!isValid.test(entry)) {
          return 0;
        }
        hashSum += entry.computeHash();
      }
      return hashSum == expectedSum ? hashSum : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  /** Returns the stored sum. A copy of the drive, or another driver, has other identities. */
  private static long readHeader(DataInputStream input, long rootIdentity) throws IOException {
    long hashSum = input.readLong();
    if (input.readLong() != rootIdentity) {
      throw new IOException("the file was not written for the root identity " + rootIdentity);
    }
    return hashSum;
  }

  /** Returns null after the last entry. */
  private static @Nullable Entry readEntry(DataInputStream input) throws IOException {
    long identity = input.readLong();
    return identity == 0
        ? null
        : new Entry(identity, new Id(input.readLong(), input.readInt()), input.readInt());
  }

  private DataInputStream openFile() throws IOException {
    return new DataInputStream(new BufferedInputStream(drive.openInodeFile(root)));
  }

  private void writeFile(
      OutputStream target, ReplicaSnapshot snapshot, long hashSum, long rootIdentity)
      throws IOException {
    DataOutputStream output = new DataOutputStream(new BufferedOutputStream(target));
    output.writeLong(hashSum);
    output.writeLong(rootIdentity);
    for (Iterator<Entry> entries = streamEntries(snapshot).iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      output.writeLong(entry.identity());
      output.writeLong(entry.id().stream());
      output.writeInt((int) entry.id().sequence());
      output.writeInt(entry.revisionHash());
    }
    output.writeLong(0);
    output.flush();
  }
}
