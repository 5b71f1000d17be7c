package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import hometree.scan.volume.AbsentDisks;
import hometree.tree.copies.Fingerprint;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Marks a compared file that no pass can reach as unverified, so that it counts as no copy, if it
 * has changed or permissions hide its status. A file of a failing or absent disk is not marked: no
 * program writes it, and its copies must serve its reads.
 */
public final class UnscannedCopies {
  /** Problems are retried every few seconds, which is too often for a large subtree. */
  private static final long PAUSE_NANOS_PER_ENTRY = 200_000;

  /** A record. {@code mountRoot} is the directory whose identity shows that its disk is present. */
  private record Entry(Id id, VolumePath path, Id mountRoot) {}

  private final Set<VolumePath> queuedPaths = Collections.synchronizedSet(new LinkedHashSet<>());
  private final Map<Id, Long> pauseEndNanosByDirectory = new HashMap<>();

  /** Queues the unreadable {@code path} for {@link #checkQueuedPaths}. Thread-safe. */
  void queuePath(VolumePath path) {
    queuedPaths.add(path);
  }

  public void clearPauses() {
    pauseEndNanosByDirectory.clear();
  }

  /** Checks all files of a volume whose scanner has stopped because its root is unreadable. */
  public void checkRoot(ScanContext context) {
    if (context.isHostedHere()) {
      queuePath(VolumePath.ROOT);
      checkQueuedPaths(context);
      context.batch().commit();
    }
  }

  void checkQueuedPaths(ScanContext context) {
    if (queuedPaths.isEmpty()) {
      return;
    }
    long nowNanos = context.environment().getMonotonicNanos();
    pauseEndNanosByDirectory.values().removeIf(endNanos -> endNanos - nowNanos <= 0);
    PathResolver resolver = new PathResolver(context.getSnapshot(), context.volume());
    for (VolumePath path : List.copyOf(queuedPaths)) {
      queuedPaths.remove(path);
      PathResolver.Prefix prefix = resolver.resolvePrefix(path.getNames());
      Id directory = prefix.directory();
      if (prefix.nameCount() < path.getNames().size()) {
        Id file = resolver.findRecord(path, RecordType.FILE);
        if (file != null) {
          checkSubtree(context, new Entry(file, path, directory));
        }
      } else if (!pauseEndNanosByDirectory.containsKey(directory)) {
        long entryCount = checkSubtree(context, new Entry(directory, path, directory));
        pauseEndNanosByDirectory.put(
            directory,
            context.environment().getMonotonicNanos() + entryCount * PAUSE_NANOS_PER_ENTRY);
      }
    }
  }

  /** Returns the number of visited records. */
  private static long checkSubtree(ScanContext context, Entry root) {
    Deque<Entry> pendingEntries = new ArrayDeque<>(List.of(root));
    long entryCount = 0;
    for (; !pendingEntries.isEmpty(); entryCount++) {
      Entry entry = pendingEntries.pop();
      try {
        checkFile(context, entry);
        queueChildren(context, entry, pendingEntries);
      } catch (IOException diskFailure) {
        // Each further access to a failing disk can block for seconds.
        pendingEntries.removeIf(other -> other.mountRoot().equals(entry.mountRoot()));
      }
    }
    return entryCount;
  }

  private static void queueChildren(ScanContext context, Entry parent, Deque<Entry> entries) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    for (int row : Records.listChildRows(snapshot, parent.id())) {
      Id id = Records.getId(snapshot.getTable(), row);
      FileName name = new FileName(snapshot.getTable().readData(row));
      boolean isMountPoint =
          snapshot.getTable().getType(row) == RecordType.DIRECTORY
              && MountPoints.wasMountPoint(context, id);
      if (name.isValid()) {
        entries.push(
            new Entry(id, parent.path().resolve(name), isMountPoint ? id : parent.mountRoot()));
      }
    }
  }

  private static void checkFile(ScanContext context, Entry entry) throws IOException {
    ReplicaSnapshot snapshot = context.getSnapshot();
    int row = Records.findRow(snapshot, entry.id());
    Baseline baseline = context.baselines().find(entry.id());
    if (baseline != null
        && !context.batch().isPending(entry.id())
        && snapshot.isLive(row)
        && Fingerprint.findCurrent(snapshot, row) != null
        && mayHaveChanged(context, entry, baseline, snapshot.getTable().getRevisionId(row))) {
      context.batch().putBaseline(entry.id(), baseline.withFlag(Baseline.UNVERIFIED));
      context.batch().commitIfDue();
    }
  }

  private static boolean mayHaveChanged(
      ScanContext context, Entry file, Baseline baseline, Id revision) throws IOException {
    try {
      FileStatus status = context.fileSystem().readStatus(file.path());
      return (status == null || !baseline.matches(revision, status))
          && hasRecordedIdentity(context, file.mountRoot());
    } catch (AccessDeniedException e) {
      return !AbsentDisks.isOnAbsentDisk(
          context.getSnapshot(), context.baselines(), context.fileSystem(), file.id(), file.path());
    }
  }

  private static boolean hasRecordedIdentity(ScanContext context, Id directory) throws IOException {
    VolumePath path = context.findPath(directory);
    FileStatus status = path == null ? null : context.fileSystem().readStatus(path);
    Baseline baseline = context.baselines().find(directory);
    return status != null && baseline != null && baseline.identity() == status.identity();
  }
}
