package hometree.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The value of a revision. One shape serves every record type; unused components are zero, empty,
 * {@link Id#NONE} or {@link #NO_DATE}.
 *
 * @param parent the containing directory, volume or virtual folder; for a property, the record that
 *     it refers to
 * @param data the raw name of a disk entry, an encoded {@link Volume} or {@link Folder}, or the
 *     value of a property; never modified
 * @param modifiedMillis the mtime in milliseconds since 1970 UTC
 * @param takenSeconds the camera's local date and time as seconds since 1970-01-01T00:00, or {@link
 *     #NO_DATE}
 * @param contentVersion the revision that first observed these bytes, or {@link Id#NONE} when that
 *     is the revision holding this body; see {@link Revision#contentVersion}
 */
@SuppressWarnings("ArrayRecordComponent") // Names are raw bytes; equals and hashCode compare them.
public record Body(
    RecordType type,
    boolean deleted,
    Id parent,
    byte[] data,
    long size,
    long modifiedMillis,
    long takenSeconds,
    Id contentVersion) {
  public static final long NO_DATE = Long.MIN_VALUE;
  public static final int MAX_DATA_BYTES = 32 * 1024;

  private static final byte[] NO_DATA = {};

  /**
   * The body of a revision that supersedes leaves of an annotation and has no value itself, because
   * the value is in another record of the component. Unlike a removal, it never wins.
   */
  public static final Body MARKER =
      new Body(RecordType.PROPERTY, true, Id.NONE, NO_DATA, 1, 0, NO_DATE, Id.NONE);

  /** Returns a body that has only a parent and data: a volume, virtual folder or property. */
  public static Body of(RecordType type, Id parent, byte[] data) {
    return new Body(type, false, parent, data, 0, 0, NO_DATE, Id.NONE);
  }

  /** Returns a property whose value is {@code text}. */
  public static Body ofText(String text) {
    return of(RecordType.PROPERTY, Id.NONE, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns a deletion that retains nothing of the previous value. */
  public static Body ofTombstone(RecordType type) {
    return new Body(type, true, Id.NONE, NO_DATA, 0, 0, NO_DATE, Id.NONE);
  }

  /**
   * Returns a deletion that retains this value. Containers need it to position content that
   * outlives them, and annotated files to pass on their attributes.
   */
  public Body asDeleted() {
    return new Body(type, true, parent, data, size, modifiedMillis, takenSeconds, contentVersion);
  }

  /** Returns this body for a revision that is its own content version. */
  public Body withNewContentVersion() {
    return new Body(type, deleted, parent, data, size, modifiedMillis, takenSeconds, Id.NONE);
  }

  /** Returns whether this deletes a disk entry and retains nothing, which also ends its history. */
  public boolean isCompactTombstone() {
    return deleted && data.length == 0 && type.isDiskEntry();
  }

  public boolean isMarker() {
    return equals(MARKER);
  }

  public String decodeText() {
    return new String(data, StandardCharsets.UTF_8);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Body body
        && type == body.type
        && deleted == body.deleted
        && size == body.size
        && modifiedMillis == body.modifiedMillis
        && takenSeconds == body.takenSeconds
        && parent.equals(body.parent)
        && contentVersion.equals(body.contentVersion)
        && Arrays.equals(data, body.data);
  }

  @Override
  public int hashCode() {
    return (Arrays.hashCode(data) * 31 + parent.hashCode()) * 31 + Long.hashCode(modifiedMillis);
  }

  @Override
  public String toString() {
    return "%s%s[%s/%s size=%d modified=%d taken=%d content=%s]"
        .formatted(
            deleted ? "deleted " : "",
            type,
            parent,
            decodeText(),
            size,
            modifiedMillis,
            takenSeconds,
            contentVersion);
  }
}
