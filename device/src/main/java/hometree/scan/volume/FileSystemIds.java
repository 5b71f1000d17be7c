package hometree.scan.volume;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.store.KeyValueStore;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/**
 * Remembers the file system ID of each recognised disk of a volume. The roots of two disks that
 * were formatted in the same second have one inode number and birth time, but not one such ID.
 */
record FileSystemIds(KeyValueStore store, Id volume, VolumeFileSystem fileSystem) {
  /** Returns whether the disk at {@code path} has another ID than the recorded one. */
  boolean hasOtherId(VolumePath path) throws IOException {
    byte[] recorded = store.get(createKey(path));
    return recorded != null
        && new ByteReader(recorded).readLong() != fileSystem.readFileSystemId(path);
  }

  void recordId(VolumePath path) {
    try {
      long id = fileSystem.readFileSystemId(path);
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

  /** No path of a pool, whose keys have the same prefix, starts with a zero byte. */
  private byte[] createKey(VolumePath path) {
    return VolumeMounts.startKey(volume).writeString("\0/" + path).toByteArray();
  }
}
