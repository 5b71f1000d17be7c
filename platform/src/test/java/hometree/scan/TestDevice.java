package hometree.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.platform.Platform;
import hometree.replica.Replica;
import hometree.runtime.DiskEnvironment;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.identity.InodeRecords;
import hometree.scan.read.LocalFiles;
import hometree.scan.record.Records;
import hometree.scan.status.VolumeStatus;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.SyncEngine;
import hometree.testing.Waiting;
import hometree.tree.column.Names;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.identity.Component;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A replica in memory that scans real directories. Paths are relative to a volume. */
public final class TestDevice implements AutoCloseable {
  public final FaultyFileSystem.Faults faults = new FaultyFileSystem.Faults();
  volatile boolean isRecovering;

  /** A scanner runs this before each of its commits, among other times. */
  volatile Runnable beforeRecoveryCheck = () -> {};

  volatile Duration clockOffset = Duration.ZERO;

  volatile Duration monotonicClockOffset = Duration.ZERO;

  /** Ages the unanswered calls to a volume whose root is named "blocking". */
  volatile Duration diskClockOffset = Duration.ZERO;

  Function<Path, VolumeFileSystem> fileSystems = Platform.detectPlatform()::openVolume;
  BiFunction<KeyValueStore, DeviceId, Replica> replicas = Replica::openStandalone;
  public Replica replica;
  public VolumeManager volumes;

  private final DeviceId id;
  private final Path stateDirectory;
  private KeyValueStore store;
  private SyncEngine engine;

  TestDevice(int number, String name, Path stateDirectory, KeyValueStore store) {
    this.id = new DeviceId(0, number);
    this.stateDirectory = stateDirectory;
    this.store = store;
    start();
    Body member = BodyCodec.encodeMember(new Member(id, name, ""));
    replica.write(
        transaction -> transaction.put(RecordKey.ofHousehold(Fields.MEMBER_PREFIX + id), member));
  }

  public void start() {
    replica = replicas.apply(store, id);
    engine = new SyncEngine(replica);
    engine.endStartupGrace();
    volumes =
        new AttachedVolumes(
            replica,
            new SystemEnvironment() {
              @Override
              public long getWallClockMillis() {
                return super.getWallClockMillis() + clockOffset.toMillis();
              }

              @Override
              public long getMonotonicNanos() {
                return super.getMonotonicNanos() + monotonicClockOffset.toNanos();
              }

              @Override
              public DiskEnvironment createDiskEnvironment(Path root) {
                return new DiskEnvironment() {
                  @Override
                  public long getMonotonicNanos() {
                    return super.getMonotonicNanos()
                        + (root.endsWith("blocking") ? diskClockOffset.toNanos() : 0);
                  }
                };
              }
            },
            stateDirectory,
            () -> {
              beforeRecoveryCheck.run();
              return isRecovering;
            },
            new UnencryptedSegments(replica, engine),
            root -> new FaultyFileSystem(fileSystems.apply(root), faults));
  }

  /** Starts from {@code backup}, or from the current store if that is passed. */
  void startFrom(KeyValueStore backup) {
    store = backup;
    start();
  }

  KeyValueStore copyStore() {
    KeyValueStore copy = new MemoryKeyValueStore();
    store.scan(
        new byte[0],
        (key, value) -> {
          copy.putDurably(key, value);
          return true;
        });
    return copy;
  }

  @Override
  public void close() {
    volumes.close();
  }

  void syncWith(TestDevice other) {
    receiveFrom(other);
    other.receiveFrom(this);
  }

  synchronized void receiveFrom(TestDevice other) {
    CompletableFuture<?> imported = engine.importBundle(other.engine.exportBundle(true).join());
    Waiting.waitUntil(
        "the bundle is imported",
        () -> {
          engine.tick();
          return imported.isDone();
        });
    imported.join();
  }

  VolumeStatus addVolume(Path root, String name, boolean portable) {
    volumes.addVolume(root, name, portable, true);
    return volumes.rescanVolume(name);
  }

  public VolumeStatus rescan() {
    return volumes.rescanAll().getFirst();
  }

  /** Returns the live entries of all volumes. Fails on a doubled or unreachable one. */
  public Map<String, Revision> listEntries() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Map<String, Revision> entries = new TreeMap<>();
    int reachedCount = 0;
    for (Id volume : snapshot.getHousehold().volumes().keySet()) {
      reachedCount += collectEntries(snapshot, volume, "", entries);
    }
    assertThat(entries).as("entries by path").hasSize(reachedCount);
    assertThat(entries.values().stream().filter(entry -> entry.body().type() == RecordType.FILE))
        .as("reachable files")
        .hasSize((int) snapshot.getFileCount());
    return entries;
  }

  Map<String, Id> listIds() {
    Map<String, Id> ids = new TreeMap<>();
    listEntries().forEach((path, winner) -> ids.put(path, winner.key().subject()));
    return ids;
  }

  /** Returns the entry at {@code path} in any volume, or null. Tolerates transient duplicates. */
  public Revision findEntry(String path) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Map<String, Revision> entries = new TreeMap<>();
    snapshot
        .getHousehold()
        .volumes()
        .keySet()
        .forEach(id -> collectEntries(snapshot, id, "", entries));
    return entries.get(path);
  }

  Id getId(String path) {
    return requireNonNull(findEntry(path), path).key().subject();
  }

  void addTag(Id file, String tag) {
    replica.write(transaction -> {
      new AnnotationWriter(transaction, file).putValue(Fields.TAG_PREFIX + tag, Body.ofText(""));
      return file;
    });
  }

  List<String> listTags(Id file) {
    return Component.of(replica.getSnapshot(), file).readAnnotations().values().stream()
        .filter(annotation -> !annotation.winner().body().deleted())
        .map(annotation -> annotation.key().field().substring(Fields.TAG_PREFIX.length()))
        .toList();
  }

  boolean hasConflicts() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    return IntStream.iterate(
            snapshot.nextConflictedRow(0),
            row -> row != RecordTable.NONE,
            row -> snapshot.nextConflictedRow(row + 1))
        .mapToObj(snapshot.getTable()::readState)
        .anyMatch(state -> !hasOneInode(state));
  }

  /**
   * A former host records an inode in the background until it learns of the next host. The two
   * revisions then name the same inode, at the content version that each host knew.
   */
  private static boolean hasOneInode(RecordState state) {
    return state.key().field().equals(Fields.INODE)
        && state.leaves().stream().mapToLong(InodeRecords::decodeIdentity).distinct().count() == 1;
  }

  public LocalFiles.Reader open(Revision revision) {
    return volumes.getLocalFiles().open(revision.key().subject(), revision.contentVersion());
  }

  /** Reads as the content service does: once more if the revision turns out to have changed. */
  String readText(String path) {
    try {
      return readText(findEntry(path));
    } catch (HometreeException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.REVISION_CHANGED);
      return readText(findEntry(path));
    }
  }

  String readText(Revision revision) {
    try (LocalFiles.Reader reader = open(revision)) {
      ByteBuffer content = ByteBuffer.allocate((int) reader.getSize() + 1);
      return new String(content.array(), 0, reader.read(content, 0), UTF_8);
    }
  }

  private static int collectEntries(
      ReplicaSnapshot snapshot, Id directory, String prefix, Map<String, Revision> entries) {
    List<Revision> children = new ArrayList<>();
    for (int row : Records.listChildRows(snapshot, directory)) {
      children.add(snapshot.getTable().readWinner(row));
    }
    int count = children.size();
    for (Revision child : children) {
      String path = prefix + Names.decodeName(child.body().data());
      entries.put(path, child);
      count += collectEntries(snapshot, child.key().subject(), path + "/", entries);
    }
    return count;
  }
}
