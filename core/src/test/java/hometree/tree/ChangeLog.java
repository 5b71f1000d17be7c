package hometree.tree;

import hometree.index.ImageStore;
import hometree.index.IndexCompaction;
import hometree.index.IndexImage;
import hometree.index.IndexWriter;
import hometree.index.PageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/** Changes from several streams, applied straight to an index so that any winners can be made. */
public final class ChangeLog {
  public static final List<DeviceId> DEVICES =
      List.of(new DeviceId(1, 1), new DeviceId(2, 2), new DeviceId(3, 3));

  /** Not in the order of their first use, and on both sides of the sign bit. */
  private static final List<Long> STREAMS = List.of(-7L, 900L, 5L);

  final Map<RecordKey, Revision> winners = new LinkedHashMap<>();

  private final List<Change> changes = new ArrayList<>();
  private IndexWriter index = createIndex(PageAllocator.HEAP);

  public Id create(int device, Body body) {
    return put(device, RecordKey.ofEntity(getNextId(device)), body);
  }

  public Id put(int device, RecordKey key, Body body) {
    Revision old = winners.get(key);
    Revision revision = new Revision(key, getNextId(device), changes.size(), body);
    Change change = new Change(revision, old == null ? List.of() : List.of(old.id()));
    changes.add(change);
    winners.put(key, revision);
    applyChange(index, change);
    return revision.id();
  }

  public ReplicaSnapshot createSnapshot() {
    return index.createSnapshot();
  }

  public ReplicaSnapshot replaceTable(IndexCompaction compaction) {
    index.replaceTable(compaction);
    return index.createSnapshot();
  }

  /** Replaces the index with an equal one whose pages {@code store} has allocated. */
  public void moveIndex(ImageStore store) {
    index = createIndex(store);
    changes.forEach(change -> applyChange(index, change));
  }

  /** Replaces the index with the image in {@code store} and the later changes, as a start does. */
  void restoreIndex(ImageStore store) {
    index = Objects.requireNonNull(IndexImage.readImage(store));
    for (Change change : changes) {
      if (!index.covers(change.revision().id())) {
        applyChange(index, change);
      }
    }
  }

  /** Applies all changes to a new index in a random order that respects their dependencies. */
  public ReplicaSnapshot replayShuffled(Random random) {
    return replayShuffled(random, 0);
  }

  /** Omits up to {@code maxOmittedCount} of the last changes, as a device that is behind does. */
  ReplicaSnapshot replayShuffled(Random random, int maxOmittedCount) {
    IndexWriter other = createIndex(PageAllocator.HEAP);
    List<Deque<Change>> queues = new ArrayList<>();
    for (long stream : STREAMS) {
      queues.add(
          new ArrayDeque<>(
              changes.stream().filter(c -> c.revision().id().stream() == stream).toList()));
    }
    while (queues.stream().mapToInt(Deque::size).sum() > maxOmittedCount) {
      Deque<Change> queue = queues.get(random.nextInt(queues.size()));
      for (int count = random.nextInt(200);
          count > 0 && !queue.isEmpty() && isReady(other, queue.element());
          count--) {
        applyChange(other, queue.remove());
      }
    }
    return other.createSnapshot();
  }

  private static boolean isReady(IndexWriter target, Change change) {
    Revision revision = change.revision();
    return change.parents().stream().allMatch(target::covers)
        && target.covers(revision.body().parent())
        && (revision.key().subject().equals(revision.id())
            || target.covers(revision.key().subject()));
  }

  private Id getNextId(int device) {
    return new Id(STREAMS.get(device), index.getSequence(STREAMS.get(device)) + 1);
  }

  private static void applyChange(IndexWriter target, Change change) {
    target.applyChange(change);
    target.advanceStream(change.revision().id());
  }

  private static IndexWriter createIndex(PageAllocator allocator) {
    IndexWriter writer = new IndexWriter(allocator);
    for (int device = 0; device < DEVICES.size(); device++) {
      writer.addStream(new StreamHeader(STREAMS.get(device), DEVICES.get(device), Id.NONE));
    }
    return writer;
  }
}
