package hometree.scan.volume;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.store.KeyValueStore;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/**
 * Remembers the file system ID of each recognised disk of a volume. The roots of two disks that
 * were formatted in the same second have one inode number and birth time, but not one such ID. For
 * a root on FAT, the ID is the serial number.
 */
record FileSystemIds(KeyValueStore store, Id volume, VolumeFileSystem fileSystem) {
  /** Returns whether the disk at {@code path} has another ID than the recorded one. */
  boolean hasOtherId(VolumePath path) throws IOException {
    byte[] recorded = store.get(createKey(path));
    return recorded != null
        && new ByteReader(recorded).readLong() != fileSystem.readFileSystemId(path);
  }

  /** Returns whether {@code root} is on a FAT disk with the recorded serial number. */
  boolean hasRecordedSerial(FileStatus root) throws IOException {
    byte[] recorded = root.hasChangeTime() ? null : store.get(createKey(VolumePath.ROOT));
    return recorded != null && new ByteReader(recorded).readLong() == readId(VolumePath.ROOT, root);
  }

  /** Returns whether {@code root} is on a FAT disk with another serial than the recorded one. */
  boolean hasOtherSerial(FileStatus root) throws IOException {
    return !root.hasChangeTime()
        && store.get(createKey(VolumePath.ROOT)) != null
        && readId(VolumePath.ROOT, root) != 0
        && !hasRecordedSerial(root);
  }

  /** {@code status} must have a unique identity, or be that of a root without a ctime. */
  void recordId(VolumePath path, FileStatus status) {
    try {
      long id = readId(path, status);
      byte[] recorded = store.get(createKey(path));
      if (id != (recorded == null ? 0 : new ByteReader(recorded).readLong())) {
        store.putDurably(
            createKey(path), id == 0 ? null : new ByteWriter().writeLong(id).toByteArray());
      }
    } catch (IOException | HometreeException e) {
      LoggerFactory.getLogger(FileSystemIds.class)
          .debug("cannot record the file system ID of \"{}\": {}", path, e.toString());
    }
  }

  private long readId(VolumePath path, FileStatus status) throws IOException {
    return status.hasUniqueIdentity()
        ? fileSystem.readFileSystemId(path)
        : fileSystem.readFatSerial(status);
  }

  /** No path of a pool, whose keys have the same prefix, starts with a zero byte. */
  private byte[] createKey(VolumePath path) {
    return VolumeMounts.startKey(volume).writeString("\0/" + path).toByteArray();
  }
}
