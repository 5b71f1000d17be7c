package hometree.scan.media;

import hometree.model.Id;
import hometree.store.LocalKey;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A sidecar's location, its date, and the photos and videos that its name matched when it was read.
 * The last state of each sidecar is stored locally, to detect that it withdraws a date.
 */
record SidecarState(Id directory, String name, long takenSeconds, List<Id> describedFiles) {
  /** No file name contains it. */
  private static final String SEPARATOR = "/";

  static byte[] getKey(Id volume, Id sidecar) {
    return LocalKey.CAPTURE_DATES.startKey().writeId(volume).writeId(sidecar).toByteArray();
  }

  static SidecarState decodeState(byte[] bytes) {
    List<String> fields = List.of(new String(bytes, StandardCharsets.UTF_8).split(SEPARATOR, -1));
    return new SidecarState(
        Id.parse(fields.get(0)),
        fields.get(1),
        Long.parseLong(fields.get(2)),
        fields.stream().skip(3).map(Id::parse).toList());
  }

  byte[] encodeState() {
    StringJoiner fields = new StringJoiner(SEPARATOR);
    fields.add(directory.toString()).add(name).add(Long.toString(takenSeconds));
    describedFiles.forEach(file -> fields.add(file.toString()));
    return fields.toString().getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns {@code next} with this state's files that {@code isDeleted} accepts, if the sidecar has
   * not moved. Such a file can return from the trash with its date.
   */
  SidecarState carryFiles(SidecarState next, Predicate<Id> isDeleted) {
    if (!next.directory.equals(directory) || !next.name.equals(name)) {
      return next;
    }
    Stream<Id> files =
        Stream.concat(next.describedFiles.stream(), describedFiles.stream().filter(isDeleted));
    return new SidecarState(directory, name, next.takenSeconds, files.toList());
  }

  /**
   * Returns {@code next}, or this state if the sidecar has only moved away from all photos, so that
   * it still withdraws its date if it later describes another one.
   */
  SidecarState selectStoredState(SidecarState next) {
    boolean isArchived =
        next.describedFiles.isEmpty()
            && !describedFiles.isEmpty()
            && next.takenSeconds == takenSeconds;
    return isArchived ? this : next;
  }

  /**
   * Returns whether the change to {@code next} withdraws this state's date from {@code file}, whose
   * current path matches either state's. A sidecar that is merely archived withdraws nothing.
   */
  boolean withdrawsDate(SidecarState next, Id file) {
    if (next.describedFiles.contains(file)) {
      return next.takenSeconds != takenSeconds;
    }
    // Of two files that shared the sidecar, such as a raw file and its JPEG, one moved with it.
    boolean wasShared =
        describedFiles.contains(file) && !Collections.disjoint(describedFiles, next.describedFiles);
    return !next.describedFiles.isEmpty() && !wasShared;
  }
}
