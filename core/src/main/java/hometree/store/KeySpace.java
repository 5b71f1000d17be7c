package hometree.store;

import hometree.codec.ByteWriter;

/** The owners of keys in the {@link KeyValueStore}. Each prefix is part of the stored format. */
public enum KeySpace {
  /** Change batches, by stream and last sequence number. */
  LOG('L'),
  /** Checkpoint chunks, by checkpoint and index. */
  CHUNK('C'),
  /** Checkpoint manifests, by checkpoint. */
  MANIFEST('M'),
  /** Which checkpoints make up this replica, and the progress of a state transfer. */
  INSTALLATION('I'),
  /** Replication state that is local to this device, such as peers' confirmed vectors. */
  SYNC('P'),
  /** Attached volumes and the identity of each scanned entry. */
  SCAN('S'),
  /** Pins and cache bookkeeping. */
  CONTENT('D'),
  /** An index of the catalogs of the backups on this device's managed volumes. */
  BACKUP('B'),
  /** Settings, invitations and client tokens of this device. */
  NODE('N'),
  /** Batches that damage has made inapplicable, and the progress of their salvage. */
  ORPHAN('O'),
  /** The version of the last write to a copy of a {@link MirroredKeyValueStore}. */
  VERSION('V');

  private final byte prefix;

  KeySpace(char prefix) {
    this.prefix = (byte) prefix;
  }

  /** Returns a writer that holds this space's prefix, for the caller to complete the key. */
  public ByteWriter startKey() {
    return new ByteWriter().writeByte(prefix);
  }
}
