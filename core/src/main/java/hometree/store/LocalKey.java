package hometree.store;

import hometree.codec.ByteWriter;

/**
 * Every kind of key under which a device stores state that does not replicate. A key starts with
 * the prefix of its space and its tag, which are part of the stored format.
 */
public enum LocalKey {
  BUNDLE_BASES(KeySpace.SYNC, 'b'),
  CONFIRMED_VECTOR(KeySpace.SYNC, 'c'),
  CLOCK_SKEWS(KeySpace.SYNC, 'k'),
  RESTORE_RECORD(KeySpace.SYNC, 'l'),
  RECOVERY_STATE(KeySpace.SYNC, 'r'),
  LOCAL_EXCLUSIONS(KeySpace.SCAN, 'X'),
  INHERITED_EXCLUSIONS(KeySpace.SCAN, 'Y'),
  ATTACHMENT(KeySpace.SCAN, 'a'),
  BASELINE(KeySpace.SCAN, 'b'),
  CAPTURE_DATES(KeySpace.SCAN, 'd'),
  OBSERVED_LINKS(KeySpace.SCAN, 'l'),
  PATH_REFUSAL(KeySpace.SCAN, 'x'),
  RESCAN_TIME(KeySpace.SCAN, 'r'),
  DELETION_ARRIVAL(KeySpace.SCAN, 't'),
  VOLUME_MOUNTS(KeySpace.SCAN, 'u'),
  VOLUME_WRITER(KeySpace.SCAN, 'w'),
  METERED_MODE(KeySpace.CONTENT, 'M'),
  PINS(KeySpace.CONTENT, 'e'),
  PINS_OF_FORMAT_1(KeySpace.CONTENT, 'p'),
  CACHE_SETTINGS(KeySpace.CONTENT, 's'),
  UNLISTED_REVISION(KeySpace.CONTENT, 'u'),
  MANUAL_ADDRESSES(KeySpace.NODE, 'A'),
  PORT_LEASES(KeySpace.NODE, 'L'),
  PORT_MAPPING(KeySpace.NODE, 'M'),
  INVITATION_RELAYS(KeySpace.NODE, 'R'),
  LOCAL_ACCOUNT(KeySpace.NODE, 'U'),
  PEER_ADDRESSES(KeySpace.NODE, 'a'),
  INVITATION(KeySpace.NODE, 'i'),
  ANCHORS_MIGRATED(KeySpace.NODE, 'l'),
  SYNC_PAUSED(KeySpace.NODE, 'p'),
  RECEIPT_OF_FORMAT_3(KeySpace.NODE, 'q'),
  OWN_RETIREMENT(KeySpace.NODE, 'r'),
  PEER_PORT(KeySpace.NODE, 's'),
  STALE_WAIVER(KeySpace.NODE, 'w');

  private final KeySpace space;
  private final char tag;

  LocalKey(KeySpace space, char tag) {
    this.space = space;
    this.tag = tag;
  }

  /** Returns a writer that holds the first two bytes, for the caller to complete the key. */
  public ByteWriter startKey() {
    return space.startKey().writeByte(tag);
  }

  /** Returns the whole key of a kind that has one value. */
  public byte[] getKey() {
    return startKey().toByteArray();
  }
}
