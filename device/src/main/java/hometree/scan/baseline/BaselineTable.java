package hometree.scan.baseline;

import static hometree.scan.baseline.SlotIndex.NONE;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.IntColumn;
import hometree.index.LongColumn;
import hometree.index.RecordTable;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The baselines of one volume, by record ID and by identity, in off-heap slots. The store holds
 * them as pages of {@link #PAGE_SLOTS} slots, about 23 bytes for each entry. Thread-safe.
 */
public final class BaselineTable {
  private static final int PAGE_SLOTS = 64;
  private static final int ABSENT = 0x80;
  private static final int NEW_STREAM = 0x40;
  private static final int FLAG_MASK = 0x3f;

  /** Never equals {@link #ABSENT}, because it implies {@link Baseline#AMBIGUOUS_IDENTITY}. */
  private static final int HAS_GENERATION = 0x80;

  /** Bounds the work for a file that has thousands of hard links. */
  public static final int MAX_IDENTITY_MATCHES = 16;

  /** About 1.5 MB in the store. */
  private static final int MIN_RETAINED_DELETIONS = 65_536;

  private final KeyValueStore store;
  private final Id volume;
  private final LongColumn streams;
  private final IntColumn sequences;
  private final LongColumn identities;
  private final LongColumn changeStamps;
  private final IntColumn revisionHashes;
  private final IntColumn flags;
  private final SlotIndex slotsById;
  private final SlotIndex slotsByIdentity;
  private final BitSet usedSlots = new BitSet();

  /** The used slots, and those that are reserved for a record that has no ID yet. */
  private final BitSet allocatedSlots = new BitSet();

  private final BitSet dirtyPages = new BitSet();
  private final BitSet changedSlots = new BitSet();
  private final BitSet captureDateQueue = new BitSet();
  private final Set<Id> writtenIds = new HashSet<>();
  private BitSet expiringSlots = new BitSet();
  private int firstFreeSlot;

  // A status reads these without the lock, which a load holds for seconds.
  private final AtomicInteger usedCount = new AtomicInteger();
  private final AtomicInteger expiringCount = new AtomicInteger();
  private final AtomicInteger queuedCount = new AtomicInteger();

  public BaselineTable(Replica replica, Id volume) {
    RecordTable columnSource = replica.getSnapshot().getTable();
    this.store = replica.getStore();
    this.volume = volume;
    streams = columnSource.createLongColumn();
    sequences = columnSource.createIntColumn();
    identities = columnSource.createLongColumn();
    changeStamps = columnSource.createLongColumn();
    revisionHashes = columnSource.createIntColumn();
    flags = columnSource.createIntColumn();
    Supplier<LongColumn> columnFactory = () -> replica.getSnapshot().getTable().createLongColumn();
    slotsById = new SlotIndex(columnFactory);
    slotsByIdentity = new SlotIndex(columnFactory);
  }

  public Id getVolume() {
    return volume;
  }

  /** Returns the mutations that delete the stored baselines of {@code volume}. */
  public static List<Mutation> listDeletions(KeyValueStore store, Id volume) {
    List<Mutation> deletions = new ArrayList<>();
    store.scan(startKey(volume).toByteArray(), (key, _) -> deletions.add(new Mutation(key, null)));
    return deletions;
  }

  /** Replaces the content with the stored pages. */
  public synchronized void load() {

    List.of(usedSlots, allocatedSlots, captureDateQueue, expiringSlots).forEach(BitSet::clear);
    firstFreeSlot = 0;
    expiringCount.set(0);
    usedCount.set(0);
    queuedCount.set(0);
    store.scan(
        startKey(volume).toByteArray(),
        (key, value) -> {
          int page = new ByteReader(key, key.length - Integer.BYTES, key.length).readInt();
          decodePage(page, new ByteReader(value));
          return true;
        });
    slotsById.replaceSlots(usedSlots, slot -> hashId(getId(slot)), Integer.MAX_VALUE);
    slotsByIdentity.replaceSlots(
        usedSlots, slot -> hashIdentity(identities.getUnverified(slot)), MAX_IDENTITY_MATCHES);
    dirtyPages.clear();
    changedSlots.clear();
    List.copyOf(writtenIds).forEach(this::markWritten);
  }

  /** Notes that writes can go unnotified, so no file without a ctime matches its baseline. */
  public synchronized void clearWatchedFlags() {
    usedSlots.stream()
        .forEach(slot -> flags.set(slot, flags.getUnverified(slot) & ~Baseline.WATCHED));
  }

  /** Sets {@link Baseline#WRITTEN} until the next {@link #put}, also across a {@link #load}. */
  public synchronized void markWritten(Id id) {
    Baseline baseline = find(id);
    if (baseline != null) {
      put(id, baseline.withFlag(Baseline.WRITTEN));
      writtenIds.add(id);
    }
  }

  /** Never waits. During a {@link #load} it counts the entries so far. */
  public int getSize() {
    return Math.max(0, usedCount.get() - expiringCount.get());
  }

  public synchronized @Nullable Baseline find(Id id) {
    return findBySlot(findSlot(id));
  }

  synchronized @Nullable Baseline findBySlot(int slot) {
    return slot == NONE || !usedSlots.get(slot)
        ? null
        : new Baseline(
            identities.getUnverified(slot),
            changeStamps.getUnverified(slot),
            revisionHashes.getUnverified(slot),
            flags.getUnverified(slot));
  }

  /** Returns the records, deleted ones included, that were last seen with {@code identity}. */
  public synchronized List<Id> findByIdentity(long identity) {
    List<Id> ids = new ArrayList<>();
    slotsByIdentity.findSlot(
        hashIdentity(identity),
        slot -> {
          if (identities.getUnverified(slot) == identity && usedSlots.get(slot)) {
            ids.add(getId(slot));
          }
          return false;
        });
    return ids;
  }

  public synchronized void put(Id id, Baseline baseline) {
    writtenIds.remove(id);
    int slot = findSlot(id);
    if (slot == NONE) {
      assignSlot(reserveSlot(baseline), id);
    } else {
      if (identities.getUnverified(slot) == baseline.identity()) {
        setStamp(slot, baseline);
      } else {
        slotsByIdentity.remove(hashIdentity(identities.getUnverified(slot)), slot);
        setBaseline(slot, baseline);
      }
      markChanged(slot);
    }
  }

  /**
   * Stores the baseline of a new record, invisibly until {@link #bindSlots}. This takes the cache
   * miss in the index by identity off the apply thread.
   */
  public synchronized int reserveSlot(Baseline baseline) {
    firstFreeSlot = allocatedSlots.nextClearBit(firstFreeSlot);
    allocatedSlots.set(firstFreeSlot);
    setBaseline(firstFreeSlot, baseline);
    return firstFreeSlot;
  }

  /** Gives each reserved slot to the first revision of the record at the same index. */
  public synchronized void bindSlots(IntList slots, List<Id> records) {
    for (int i = 0; i < slots.size(); i++) {
      revisionHashes.set(slots.getInt(i), Baseline.hashRevision(records.get(i)));
      assignSlot(slots.getInt(i), records.get(i));
    }
  }

  /** Frees the slots that are reserved and not bound. */
  public synchronized void cancelReservations() {
    BitSet reserved = (BitSet) allocatedSlots.clone();
    reserved.andNot(usedSlots);
    reserved.stream().forEach(this::releaseSlot);
  }

  /**
   * Frees the slots of the records that were already deleted at the previous call, if many are
   * deleted. Until then, a deleted entry that reappears gets its ID back.
   */
  public synchronized void expire(Predicate<Id> isDeleted) {
    BitSet deletedSlots = new BitSet();
    usedSlots.stream().filter(slot -> isDeleted.test(getId(slot))).forEach(deletedSlots::set);
    if (deletedSlots.cardinality() > MIN_RETAINED_DELETIONS) {
      expiringSlots.and(deletedSlots);
      expiringSlots.stream().forEach(this::freeSlot);
      deletedSlots.andNot(expiringSlots);
    }
    expiringSlots = deletedSlots;
    expiringCount.set(deletedSlots.cardinality());
  }

  synchronized BitSet copyUsedSlots() {
    return (BitSet) usedSlots.clone();
  }

  /** Returns the slots that have changed since the previous call. */
  synchronized int[] takeChangedSlots() {
    int[] slots = changedSlots.stream().toArray();
    changedSlots.clear();
    return slots;
  }

  public synchronized boolean hasDirtyPages() {
    return !dirtyPages.isEmpty();
  }

  /** Passes the changed pages to {@code target}. If they are not committed, call {@link #load}. */
  public synchronized void drainDirtyPages(Consumer<Mutation> target) {
    ByteWriter writer = new ByteWriter();
    for (int page = dirtyPages.nextSetBit(0); page >= 0; page = dirtyPages.nextSetBit(page + 1)) {
      writer.clear();
      encodePage(page, writer);
      target.accept(
          new Mutation(startKey(volume).writeInt(page).toByteArray(), writer.toByteArray()));
    }
    dirtyPages.clear();
  }

  /** Never waits. */
  public int countQueuedCaptureDates() {
    return queuedCount.get();
  }

  public boolean hasQueuedCaptureDates() {
    return queuedCount.get() > 0;
  }

  /** Removes up to {@code limit} files from the queue. They keep their flag. */
  public synchronized List<Id> takeCaptureDateRequests(int limit) {
    List<Id> ids = new ArrayList<>();
    for (int slot = captureDateQueue.nextSetBit(0);
        slot >= 0 && ids.size() < limit;
        slot = captureDateQueue.nextSetBit(slot + 1)) {
      setQueued(slot, false);
      ids.add(getId(slot));
    }
    return ids;
  }

  /** Queues {@code file} if it still has {@link Baseline#NEEDS_CAPTURE_DATE}. */
  public synchronized void requeueCaptureDate(Id file) {
    int slot = findSlot(file);
    if (slot != NONE) {
      updateCaptureDateQueue(slot);
    }
  }

  /** Queues every file that still has {@link Baseline#NEEDS_CAPTURE_DATE}. */
  public synchronized void requeueCaptureDates() {
    for (int slot = usedSlots.nextSetBit(0); slot >= 0; slot = usedSlots.nextSetBit(slot + 1)) {
      updateCaptureDateQueue(slot);
    }
  }

  synchronized int findSlot(Id id) {
    return slotsById.findSlot(
        hashId(id),
        slot ->
            sequences.getUnverified(slot) == id.sequence()
                && streams.getUnverified(slot) == id.stream());
  }

  synchronized Id getId(int slot) {
    return new Id(streams.getUnverified(slot), sequences.getUnverified(slot));
  }

  private void assignSlot(int slot, Id id) {
    usedSlots.set(slot);
    usedCount.incrementAndGet();
    streams.set(slot, id.stream());
    sequences.set(slot, (int) id.sequence());
    slotsById.add(hashId(id), slot, Integer.MAX_VALUE);
    markChanged(slot);
  }

  private void setBaseline(int slot, Baseline baseline) {
    identities.set(slot, baseline.identity());
    slotsByIdentity.add(hashIdentity(baseline.identity()), slot, MAX_IDENTITY_MATCHES);
    setStamp(slot, baseline);
  }

  private void setStamp(int slot, Baseline baseline) {
    changeStamps.set(slot, baseline.changeStamp());
    revisionHashes.set(slot, baseline.revisionHash());
    flags.set(slot, baseline.flags());
  }

  private void updateCaptureDateQueue(int slot) {
    setQueued(slot, (flags.getUnverified(slot) & Baseline.NEEDS_CAPTURE_DATE) != 0);
  }

  private void setQueued(int slot, boolean isQueued) {
    if (captureDateQueue.get(slot) != isQueued) {
      captureDateQueue.flip(slot);
      queuedCount.addAndGet(isQueued ? 1 : -1);
    }
  }

  private void markChanged(int slot) {
    updateCaptureDateQueue(slot);
    if (expiringSlots.get(slot)) {
      expiringSlots.clear(slot);
      expiringCount.decrementAndGet();
    }
    changedSlots.set(slot);
    dirtyPages.set(slot / PAGE_SLOTS);
  }

  private void freeSlot(int slot) {
    slotsById.remove(hashId(getId(slot)), slot);
    usedSlots.clear(slot);
    usedCount.decrementAndGet();
    setQueued(slot, false);
    dirtyPages.set(slot / PAGE_SLOTS);
    releaseSlot(slot);
  }

  private void releaseSlot(int slot) {
    slotsByIdentity.remove(hashIdentity(identities.getUnverified(slot)), slot);
    allocatedSlots.clear(slot);
    firstFreeSlot = Math.min(firstFreeSlot, slot);
  }

  private void encodePage(int page, ByteWriter writer) {
    long stream = 0;
    long sequence = 0;
    for (int slot = page * PAGE_SLOTS; slot < (page + 1) * PAGE_SLOTS; slot++) {
      if (!usedSlots.get(slot)) {
        writer.writeByte(ABSENT);
        continue;
      }
      int generation = flags.getUnverified(slot) >>> Baseline.GENERATION_SHIFT;
      int header = (flags.getUnverified(slot) & FLAG_MASK) | (generation == 0 ? 0 : HAS_GENERATION);
      if (streams.getUnverified(slot) == stream) {
        writer.writeByte(header);
      } else {
        stream = streams.getUnverified(slot);
        writer.writeByte(header | NEW_STREAM).writeLong(stream);
      }
      if (generation != 0) {
        writer.writeVarint(generation);
      }
      writer
          .writeSignedVarint(sequences.getUnverified(slot) - sequence)
          .writeLong(identities.getUnverified(slot))
          .writeLong(changeStamps.getUnverified(slot))
          .writeInt(revisionHashes.getUnverified(slot));
      sequence = sequences.getUnverified(slot);
    }
  }

  private void decodePage(int page, ByteReader reader) {
    long stream = 0;
    long sequence = 0;
    for (int slot = page * PAGE_SLOTS; slot < (page + 1) * PAGE_SLOTS; slot++) {
      int header = reader.readByte();
      if (header != ABSENT) {
        stream = (header & NEW_STREAM) != 0 ? reader.readLong() : stream;
        int generation = (header & HAS_GENERATION) != 0 ? (int) reader.readVarint() : 0;
        int slotFlags = (header & FLAG_MASK) | (generation << Baseline.GENERATION_SHIFT);
        sequence += reader.readSignedVarint();
        allocatedSlots.set(slot);
        usedSlots.set(slot);
        usedCount.incrementAndGet();
        streams.set(slot, stream);
        sequences.set(slot, (int) sequence);
        identities.set(slot, reader.readLong());
        changeStamps.set(slot, reader.readLong());
        revisionHashes.set(slot, reader.readInt());
        // Writes may have gone unnotified since the page was stored.
        flags.set(slot, slotFlags & ~Baseline.WATCHED);
        setQueued(slot, (slotFlags & Baseline.NEEDS_CAPTURE_DATE) != 0);
      }
    }
  }

  /** The files of a directory have consecutive IDs, so each run of 8 shares a cache line. */
  private static int hashId(Id id) {
    int run = (int) HashCommon.murmurHash3(id.stream() + (id.sequence() >>> 3));
    return run << 3 | (int) (id.sequence() & 7);
  }

  private static int hashIdentity(long identity) {
    return (int) HashCommon.murmurHash3(identity);
  }

  private static ByteWriter startKey(Id volume) {
    return LocalKey.BASELINE.startKey().writeId(volume);
  }

  public synchronized void forEachIdentity(LongConsumer action) {
    usedSlots.stream().forEach(slot -> action.accept(identities.getUnverified(slot)));
  }

  /**
   * Visits each entry whose identity {@code isIncluded} accepts, without holding the lock during
   * {@code action}.
   */
  public void forEachEntry(LongPredicate isIncluded, BiConsumer<Id, Baseline> action) {
    BitSet includedSlots = new BitSet();
    synchronized (this) {
      usedSlots.stream()
          .filter(slot -> isIncluded.test(identities.getUnverified(slot)))
          .forEach(includedSlots::set);
    }
    includedSlots.stream()
        .forEach(slot -> {
          Baseline baseline = findBySlot(slot);
          if (baseline != null) {
            action.accept(getId(slot), baseline);
          }
        });
  }
}
