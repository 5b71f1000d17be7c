package hometree.model;

/**
 * One value of a record. Revisions are ordered by {@code (timestamp, id)}, except that a {@link
 * Body#MARKER} precedes every other revision.
 *
 * @param timestamp the writer's clock in milliseconds, raised above the winner that it replaced;
 *     that winner's timestamp if the revision must lose every conflict
 */
public record Revision(RecordKey key, Id id, long timestamp, Body body)
    implements Comparable<Revision> {
  /** Returns the ID of the revision that first observed the bytes of this file. */
  public Id contentVersion() {
    return body.contentVersion().isNone() ? id : body.contentVersion();
  }

  @Override
  public int compareTo(Revision other) {
    if (body.isMarker() != other.body.isMarker()) {
      return body.isMarker() ? -1 : 1;
    }
    int order = Long.compare(timestamp, other.timestamp);
    return order != 0 ? order : id.compareTo(other.id);
  }
}
