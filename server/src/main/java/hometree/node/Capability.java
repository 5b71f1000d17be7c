package hometree.node;

/** What a device may do only in some {@link DeviceState}s. A job or a request declares one. */
public enum Capability {
  /** Answer reads of the tree. */
  SERVE,
  /** Scan, compare and read volumes. A volume can wait longer, for its single writer. */
  SCAN,
  /** Release content that the tree does not list. */
  EVICT,
  /** Write records that nobody has asked for: repairs, conversions and backups. */
  RECORD,
  /** Enrol a device, or publish which phones have access. */
  ADMIT
}
