package hometree.scan.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.index.OffHeapPageAllocator;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.scan.disk.FileStatus;
import hometree.store.MemoryKeyValueStore;
import hometree.tree.identity.AnnotationWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Times rounds of the matcher. Arguments: file count, annotated count, spill directory. */
final class MatcherBenchmark implements AttachedDisks {
  private static final int FILES_PER_DIRECTORY = 100;

  private final Replica replica;
  private final Id volume;
  private final Random random = new Random(1);

  private MatcherBenchmark(Replica replica) {
    this.replica = replica;
    Body body = BodyCodec.encodeVolume(new Volume("disk", replica.getDeviceId(), false));
    volume = replica.write(transaction -> transaction.create(body));
  }

  public static void main(String[] arguments) {
    try (ExecutorService applyThread = Executors.newSingleThreadExecutor()) {
      Environment environment =
          Environment.ofSystem(
              applyThread, Runnable::run, new OffHeapPageAllocator(Path.of(arguments[2])));
      new MatcherBenchmark(Replica.open(new MemoryKeyValueStore(), new DeviceId(0, 1), environment))
          .runRounds(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    }
  }

  private void runRounds(int fileCount, int annotatedCount) {
    List<Id> annotated = List.copyOf(createFiles(fileCount).subList(0, annotatedCount));
    IdentityMatcher matcher = createMatcher();
    timeRound("start without annotations", matcher);
    for (Id file : annotated) {
      replica.write(transaction -> {
        new AnnotationWriter(transaction, file).putValue(Fields.RATING, Body.ofText("5"));
        return file;
      });
    }
    timeRound("new annotations", matcher);
    for (Id file : annotated.subList(0, 3)) {
      moveFile(file);
      timeRound("one annotated file moves", matcher);
    }
    annotated.subList(3, annotatedCount).forEach(this::moveFile);
    timeRound("all annotated files move", matcher);
    timeRound("their edges", matcher);
    for (int count : List.of(100, 100_000)) {
      createFiles(count);
      timeRound(count + " new files", matcher);
    }
    timeRound("start after the moves", createMatcher());
  }

  /** The clock is ahead, so that no match by path is postponed. */
  private IdentityMatcher createMatcher() {
    return new IdentityMatcher(
        replica, this, () -> System.currentTimeMillis() + EntryHistory.SAVE_WINDOW_MILLIS);
  }

  private List<Id> createFiles(int count) {
    List<Id> files = new ArrayList<>();
    while (files.size() < count) {
      replica.write(transaction -> {
        Id directory = transaction.create(createBody(RecordType.DIRECTORY, volume, 0));
        for (int index = 0; index < FILES_PER_DIRECTORY; index++) {
          files.add(
              transaction.create(
                  createBody(RecordType.FILE, directory, random.nextInt(1, 10_000_000))));
        }
        return directory;
      });
    }
    return files;
  }

  private Body createBody(RecordType type, Id parent, long size) {
    byte[] name = Long.toHexString(random.nextLong()).getBytes(UTF_8);
    return new Body(type, false, parent, name, size, random.nextInt(), Body.NO_DATE, Id.NONE);
  }

  private void moveFile(Id file) {
    RecordKey key = RecordKey.ofEntity(file);
    Body body = replica.getSnapshot().findWinner(key).body();
    replica.write(transaction -> {
      transaction.put(key, body.asDeleted());
      return transaction.create(body);
    });
  }

  private void timeRound(String description, IdentityMatcher matcher) {
    long changeCount = replica.getSnapshot().getChangeCount();
    long startNanos = System.nanoTime();
    matcher.processChanges(false);
    System.out.printf(
        "%s: %.1f ms, %d changes written%n",
        description,
        (System.nanoTime() - startNanos) / 1e6,
        replica.getSnapshot().getChangeCount() - changeCount);
  }

  @Override
  public Set<Id> getVolumes() {
    return Set.of(volume);
  }

  @Override
  public boolean isScanning() {
    return false;
  }

  @Override
  public boolean isFullyWatched(Id volume) {
    return true;
  }

  @Override
  public long findIdentity(Id entry) {
    return UNKNOWN_IDENTITY;
  }

  @Override
  public void forEachIdentity(LongConsumer action) {}

  @Override
  public List<Id> listEntries(Id volume, long identity) {
    return List.of();
  }

  @Override
  public @Nullable FileStatus readStatus(Id entry) {
    return null;
  }

  @Override
  public void requestDigest(Id file) {}
}
