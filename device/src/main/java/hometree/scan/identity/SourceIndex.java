package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.DirectorySample;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * The records that are or were sources, by each attribute that a candidate can share with them.
 * Thread-safe.
 */
final class SourceIndex {
  private static final long NAME_SALT = 1L << 62;
  private static final long PATH_SALT = 1L << 61;

  private final HashMultimap records;

  /** A hash of each pair that was passed to {@link #addKey}. */
  private final LongSet addedPairs = new LongOpenHashSet();

  SourceIndex(RecordTable table) {
    records = new HashMultimap(table);
  }

  /** Returns the key of a name. A size and an inode identity are their own keys. */
  static long computeKey(FileName name) {
    return NAME_SALT + name.hashCode();
  }

  static long computeKey(VolumePath path) {
    return PATH_SALT + path.hashCode();
  }

  void addSource(ReplicaSnapshot snapshot, Source source) {
    int record = snapshot.getTable().getRecord(source.row());
    FileName name = source.path().getName();
    records.addValue(computeKey(name), record);
    records.addValue(computeKey(source.path()), record);
    if (source.size() > 0) {
      records.addValue(source.size(), record);
    }
    if (source.identity() != AttachedDisks.UNKNOWN_IDENTITY) {
      records.addValue(source.identity(), record);
    }
    EntryHistory.BackupRename rename = source.history().findBackupRename();
    if (rename != null) {
      records.addValue(computeKey(rename.originalName()), record);
      records.addValue(
          computeKey(source.path().getParent().resolve(rename.originalName())), record);
    }
    DirectorySample.listStored(snapshot, source.id()).stream()
        .flatMap(sample -> sample.files().stream())
        .forEach(file -> records.addValue(file.size(), record));
  }

  synchronized void addKey(long key, int record) {
    if (addedPairs.add(HashCommon.murmurHash3(key) + record)) {
      records.addValue(key, record);
    }
  }

  RoaringBitmap findRecords(long key) {
    return records.findValues(key);
  }
}
