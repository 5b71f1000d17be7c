package hometree.replica;

import hometree.model.Id;
import hometree.store.log.Manifest;
import org.jspecify.annotations.Nullable;

/** The subjects above {@code after} and up to {@code last}. A null bound is open. */
record SubjectRange(@Nullable Id after, @Nullable Id last) {
  static final SubjectRange ALL = new SubjectRange(null, null);

  boolean contains(Id subject) {
    return overlaps(subject, subject);
  }

  /** Returns whether chunk {@code index} of {@code manifest} may hold a record in this range. */
  boolean overlapsChunk(Manifest manifest, int index) {
    return overlaps(
        index == 0 ? Id.NONE : manifest.chunks().get(index - 1).lastSubject(),
        manifest.chunks().get(index).lastSubject());
  }

  private boolean overlaps(Id firstSubject, Id lastSubject) {
    return (after == null || lastSubject.compareTo(after) > 0)
        && (last == null || firstSubject.compareTo(last) <= 0);
  }
}
