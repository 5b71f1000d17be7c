package hometree.model;

/** The field names of properties. Values are UTF-8 text in {@link Body#data} unless stated. */
public final class Fields {
  public static final String DISPLAY_NAME = "display_name";
  public static final String NOTE = "note";

  /** A digit from 0 to 5. */
  public static final String RATING = "rating";

  /** {@code true} or {@code false}. */
  public static final String HIDDEN = "hidden";

  /** Followed by the tag. The value is empty; a deletion removes the tag. */
  public static final String TAG_PREFIX = "tag:";

  /** Followed by the ID of a virtual folder, which is also {@link Body#parent}. */
  public static final String LINK_PREFIX = "link:";

  /**
   * Followed by the ID of another disk entry, which is also {@link Body#parent}: one half of an
   * edge. A deletion rejects the edge. The value is nonempty if a scanner may withdraw the edge,
   * which it does by a deletion with a nonempty value.
   */
  public static final String EDGE_PREFIX = "edge:";

  /**
   * Followed by the field of an annotation of the same subject: its revision {@link
   * Body#contentVersion} is an edit of {@link Body#parent}.
   */
  public static final String ORIGIN_PREFIX = "origin:";

  /**
   * On an annotated entry: its volume ({@link Body#parent}), raw path in that volume, size, mtime
   * and content version.
   */
  public static final String ANCHOR = "anchor";

  /** On an annotated entry: the 8-byte identity of its inode, as its owner last saw it. */
  public static final String INODE = "inode";

  /**
   * On an annotated file, written with its deletion: it still existed at {@link
   * Body#modifiedMillis}, by its owner's clock.
   */
  public static final String LAST_SEEN = "last_seen";

  /** On an annotated directory: the encoded paths and sizes of a few files below it. */
  public static final String SAMPLE = "sample";

  /**
   * On a deleted entry: {@link Body#parent} is the entry that its ID resolves to. Only version
   * 0.1.0 wrote it.
   */
  public static final String ALIAS = "alias";

  /**
   * On a disk entry, written before its deletion: the entry is still on the volume {@link
   * Body#parent}, but is no longer shared. An ordinary deletion removes it. The value is empty.
   */
  public static final String EXCLUDED = "excluded";

  /** On a file: the permissions that {@link Body#contentVersion} has received later; a varint. */
  public static final String PERMISSIONS = "permissions";

  /** On a volume: the directories that a person has excluded; binary. */
  public static final String EXCLUDED_DIRECTORIES = "excluded_directories";

  /**
   * On a volume, followed by the revision of another volume's {@link #EXCLUDED_DIRECTORIES} and the
   * identity of one of them: the volume has inherited that exclusion. The value is empty.
   */
  public static final String INHERITED_EXCLUSION_PREFIX = "inherited_exclusion:";

  /**
   * On a volume, followed by a hash of the path at which a directory was excluded: the paths that
   * it had when it was included again; binary.
   */
  public static final String INCLUDED_PATHS_PREFIX = "included_paths:";

  /** On a volume: the classes of files that its hosts may share; binary. Absent means all. */
  public static final String SHARED_CLASSES = "shared_classes";

  /** On a directory: it was a mount point when its owner last saw it. The value is empty. */
  public static final String MOUNT_POINT = "mount_point";

  /**
   * Followed by the ID of a client's queue: the last of its offline edits of the subject that was
   * applied, and the revisions that it wrote. The subject of a new folder is the household. Each
   * other entry or folder that the edit changed has a copy.
   */
  public static final String DELIVERY_PREFIX = "delivery:";

  /**
   * Followed by the ID of a limited client whose own edit has moved the subject out of its folders:
   * the time of that edit, and a digest of the subject's state.
   */
  public static final String LEASE_PREFIX = "lease:";

  /** On a virtual folder that a client's offline edit created: the ID of that client's queue. */
  public static final String CREATING_QUEUE = "creating_queue";

  /** On a virtual folder: replaces the rule that the folder was created with. */
  public static final String RULE = "rule";

  /** On a virtual folder: replaces its initial grouping. The keys are separated by commas. */
  public static final String GROUP_BY = "group_by";

  /** On a deleted virtual folder: a vector of the changes in its subtree that the deletion saw. */
  public static final String DELETED_EDITS = "deleted_edits";

  /**
   * On a folder that was a placeholder until its deletion {@link Body#contentVersion}: the {@link
   * #DELETED_EDITS} to which undoing that deletion returns.
   */
  public static final String PLACEHOLDER_EDITS = "placeholder_edits";

  /**
   * On a virtual folder: written after each new link, rule or grouping. A deletion that has not
   * seen it does not take effect. The value is empty.
   */
  public static final String EDITED = "edited";

  /**
   * On a virtual folder: written after each new name or parent. An ancestor's deletion that has not
   * seen it does not cover the folder. The value is empty.
   */
  public static final String MOVED = "moved";

  /**
   * On a virtual folder: a vector of the links, rules and groupings whose writers knew it as
   * deleted.
   */
  public static final String INERT_EDITS = "inert_edits";

  /** The 32-byte digest of the bytes of {@link Body#contentVersion}. */
  public static final String SHA256 = "sha256";

  /** What the owner found when it compared the bytes of {@link Body#contentVersion}; binary. */
  public static final String FINGERPRINT = "fingerprint";

  /**
   * On a file: an ID that its hard links share. A file without it is in the group that has its own
   * ID, so the first link needs none.
   */
  public static final String LINK_GROUP = "link_group";

  /** On a managed volume, followed by the ID of a backup: its source and retention; binary. */
  public static final String BACKUP_PREFIX = "backup:";

  /** On a managed volume, followed by the ID of a backup: what its host reports; binary. */
  public static final String BACKUP_STATE_PREFIX = "backup_state:";

  /**
   * On a file, followed by the ID of a backup: the managed volume {@link Body#parent} holds the
   * bytes of {@link Body#contentVersion}. The value is empty.
   */
  public static final String BACKUP_COPY_PREFIX = "backup_copy:";

  /**
   * On a compared file whose status has no birth time: the one that its driver gives in another
   * way, as 8 bytes. It describes the content version of its body.
   */
  public static final String BIRTH_TIME = "birth_time";

  /**
   * On a file with a digest: its disk lacks {@link Body#contentVersion}, but nothing proves a
   * deletion. It is removed once the file has been hashed again. The value is empty.
   */
  public static final String VANISHED = "vanished";

  /** On a volume: the record's existence retires the volume, whatever its revisions say. */
  public static final String RETIRED = "retired";

  /** On a volume: the record's existence says that hometree may write in it. */
  public static final String MANAGED = "managed";

  /**
   * On a volume: the IDs of the volumes whose markers its disk has had, separated by spaces, with
   * {@link Id#NONE} for a disk without a marker. Each may be the same disk, or a copy of it.
   */
  public static final String ORIGIN = "origin";

  /** On a volume whose inode hashes are not exact: the name of its {@code InodeEvidence}. */
  public static final String INODE_EVIDENCE = "inode_evidence";

  /**
   * On a volume with stable inodes: the serial of the file system that holds all of it, in
   * hexadecimal, or 0 if there is none.
   */
  public static final String DISK_SERIAL = "disk_serial";

  /** On a volume, followed by a device ID, so that hosts that have not synced do not conflict. */
  public static final String SCAN_POSITION_PREFIX = "scan_position:";

  /** On a volume, followed by a device ID: that device's path and ignore options for it; binary. */
  public static final String ATTACHMENT_PREFIX = "attachment:";

  /** On a volume, followed by a hash of a pool's path in it: the branches with files; binary. */
  public static final String POOL_BRANCHES_PREFIX = "pool_branches:";

  /** On the household, followed by a device ID: an encoded {@link Member}. */
  public static final String MEMBER_PREFIX = "member:";

  /** On the household, followed by a device ID: an encoded {@link Presence}. */
  public static final String PRESENCE_PREFIX = "presence:";

  /**
   * On the household, followed by a device ID: the device is retired, unless the text is {@link
   * #REINSTATED}. The text lists the devices that its writer trusted.
   */
  public static final String RETIRED_PREFIX = "retired:";

  /** On the household, followed by the ID of a relay's key: its URL, or empty once removed. */
  public static final String RELAY_PREFIX = "relay:";

  /** The text of a retirement that has been reversed. */
  public static final String REINSTATED = "reinstated";

  /** On the household, followed by its ID: a signed statement about the membership; binary. */
  public static final String STATEMENT_PREFIX = "statement:";

  /** On the household: an IANA time zone ID. */
  public static final String TIME_ZONE = "time_zone";

  /** On the household: the UTC offsets of that zone, which every device uses. */
  public static final String ZONE_OFFSETS = "zone_offsets";

  /** On the household: an ISO date that the reference date has reached. */
  public static final String REACHED_DATE = "reached_date";

  /** On the household, followed by a pattern: {@code true} adds it, {@code false} removes it. */
  public static final String CLUTTER_PREFIX = "clutter:";

  /** On the household, followed by a fingerprint: the certificate authority that phones trust. */
  public static final String AUTHORITY_PREFIX = "authority:";

  /** On the household: the common prefix of the facts about LAN listeners and paired clients. */
  public static final String LAN_PREFIX = "lan:";

  /**
   * Followed by the ID of a salvaged revision: names its original. It is on the revision's subject,
   * or on the salvaged folder that it refers to. On the household, it also lists each salvaged
   * folder that has not been merged into its original.
   */
  public static final String SALVAGED_PREFIX = "salvaged:";

  /**
   * Followed by the ID of a revision of the same subject: the record's existence says that a
   * salvaged edit superseded that revision, which the salvaging device had not applied.
   */
  public static final String SUPERSEDED_PREFIX = "superseded:";

  /**
   * On the household, followed by the last ID of a batch, a colon and an offset: a part of that
   * batch, which damage has made inapplicable on its author.
   */
  public static final String ORPHAN_PREFIX = "orphan:";

  private Fields() {}

  /** Returns whether people see the revisions and conflicts of {@code field}. */
  public static boolean isVisible(String field) {
    return field.isEmpty()
        || isAnnotation(field)
        || field.equals(RULE)
        || field.equals(GROUP_BY)
        || field.equals(TIME_ZONE)
        || field.startsWith(CLUTTER_PREFIX)
        || field.startsWith(MEMBER_PREFIX);
  }

  /** Returns whether {@code field} is a property of disk entries that only people write. */
  public static boolean isAnnotation(String field) {
    return switch (field) {
      case DISPLAY_NAME, NOTE, RATING, HIDDEN -> true;
      default -> field.startsWith(TAG_PREFIX) || field.startsWith(LINK_PREFIX);
    };
  }
}
