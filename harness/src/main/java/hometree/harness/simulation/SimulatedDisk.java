package hometree.harness.simulation;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A store that loses unsynced writes in a crash, fills up, and can crash during a write. */
final class SimulatedDisk implements KeyValueStore {
  /** Unwinds the process whose machine loses power during a write. */
  static final class PowerLoss extends Error {
    private static final long serialVersionUID = 1;
  }

  private static final byte[] LOG_PREFIX = KeySpace.LOG.startKey().toByteArray();
  private static final byte[] CHUNK_PREFIX = KeySpace.CHUNK.startKey().toByteArray();

  private final RandomGenerator random;
  private final Consumer<byte[]> batchObserver;
  private final KeyValueStore durable = new MemoryKeyValueStore();
  private final List<List<Mutation>> unsyncedWrites = new ArrayList<>();
  private KeyValueStore current = new MemoryKeyValueStore();
  private int writesUntilPowerLoss = -1;
  private Runnable beforeChunkWrite = () -> {};
  private boolean isFull;
  private long refusedWriteCount;
  private boolean hasLostPower;

  /** {@code batchObserver} sees every batch that is written to the log, durably or not. */
  SimulatedDisk(RandomGenerator random, Consumer<byte[]> batchObserver) {
    this.random = random;
    this.batchObserver = batchObserver;
  }

  /** Runs {@code action} before each write of a chunk of the machine's own checkpoint. */
  void setBeforeChunkWrite(Runnable action) {
    beforeChunkWrite = action;
  }

  long getRefusedWriteCount() {
    return refusedWriteCount;
  }

  void setFull(boolean full) {
    isFull = full;
  }

  /** Makes the write after the next {@code writeCount} ones lose power; never if negative. */
  void schedulePowerLoss(int writeCount) {
    writesUntilPowerLoss = writeCount;
  }

  /** Keeps a random prefix of the unsynced writes and discards the rest. */
  void crash() {
    unsyncedWrites
        .subList(random.nextInt(unsyncedWrites.size() + 1), unsyncedWrites.size())
        .clear();
    syncWrites();
    current = new MemoryKeyValueStore();
    current.write(readAll(durable, new byte[0]), true);
    writesUntilPowerLoss = -1;
    hasLostPower = false;
  }

  /** Throws until the next {@link #crash}, also for a process that has caught the first error. */
  void requirePower() {
    if (hasLostPower) {
      throw new PowerLoss();
    }
  }

  /** Returns a disk with what is durable on this one now, as a backup or an image would. */
  SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random, batchObserver);
    copy.unsyncedWrites.add(readAll(durable, new byte[0]));
    copy.syncWrites();
    copy.crash();
    return copy;
  }

  /** Flips one bit of a random value in {@code space}, and returns whether there was one. */
  boolean damageValue(KeySpace space) {
    List<Mutation> entries = readAll(durable, space.startKey().toByteArray());
    if (entries.isEmpty()
        || !(entries.get(random.nextInt(entries.size()))
            instanceof Mutation(byte[] key, byte[] value))) {
      return false;
    }
    byte[] damaged = Objects.requireNonNull(value).clone();
    damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    durable.putDurably(key, damaged);
    current.putDurably(key, damaged);
    return true;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return current.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
    current.scan(prefix, startKey, visitor);
  }

  @Override
  public void write(List<Mutation> mutations, boolean sync) {
    requirePower();
    if (mutations.size() == 1
        && mutations.getFirst().value() != null
        && KeyValueStore.hasPrefix(mutations.getFirst().key(), CHUNK_PREFIX)) {
      beforeChunkWrite.run();
    }
    // A refused write may still have reached the disk.
    if (!isFull || random.nextInt(4) == 0) {
      for (Mutation mutation : mutations) {
        byte[] value = mutation.value();
        if (value != null && KeyValueStore.hasPrefix(mutation.key(), LOG_PREFIX)) {
          batchObserver.accept(value);
        }
      }
      current.write(mutations, false);
      unsyncedWrites.add(List.copyOf(mutations));
    }
    if (isFull) {
      refusedWriteCount++;
      throw new HometreeException(ErrorCode.STORAGE_FAILURE, "the simulated disk is full");
    }
    if (writesUntilPowerLoss >= 0 && writesUntilPowerLoss-- == 0) {
      hasLostPower = true;
      requirePower();
    }
    if (sync) {
      syncWrites();
    }
  }

  @Override
  public void reclaimSpace() {}

  @Override
  public void close() {}

  private void syncWrites() {
    unsyncedWrites.forEach(mutations -> durable.write(mutations, true));
    unsyncedWrites.clear();
  }

  private static List<Mutation> readAll(KeyValueStore store, byte[] prefix) {
    List<Mutation> entries = new ArrayList<>();
    store.scan(prefix, (key, value) -> entries.add(new Mutation(key, value)));
    return entries;
  }
}
