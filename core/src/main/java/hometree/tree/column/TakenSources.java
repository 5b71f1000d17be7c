package hometree.tree.column;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the property in which a scanner names the source of a capture date. Only a file whose date
 * is not in its own bytes has one.
 */
public final class TakenSources {
  private TakenSources() {}

  public static RecordKey getKey(Id file) {
    return new RecordKey(file, "taken_source");
  }

  /**
   * Returns the property's value. {@code correctedSeconds} is the embedded date that an XMP sidecar
   * has replaced, or {@link Body#NO_DATE}.
   */
  public static Body encodeSource(String source, long correctedSeconds) {
    byte[] data = source.getBytes(StandardCharsets.UTF_8);
    return new Body(RecordType.PROPERTY, false, Id.NONE, data, 0, 0, correctedSeconds, Id.NONE);
  }

  /** Returns the result of {@link #encodeSource} that {@code file} has, or null. */
  public static @Nullable Body findProperty(ReplicaSnapshot snapshot, Id file) {
    Revision source = snapshot.findWinner(getKey(file));
    return source == null || source.body().deleted() ? null : source.body();
  }

  /** Returns {@code sidecar} or {@code name}, or null if {@code file} has no such date. */
  public static @Nullable String findExternalSource(ReplicaSnapshot snapshot, Id file) {
    Body property = findProperty(snapshot, file);
    return property == null ? null : property.decodeText();
  }

  /** Returns {@code metadata}, {@code sidecar}, {@code name} or {@code modified}. */
  public static String getSource(ReplicaSnapshot snapshot, Id file) {
    Revision winner = snapshot.findWinner(RecordKey.ofEntity(file));
    return winner == null || winner.body().takenSeconds() == Body.NO_DATE
        ? "modified"
        : Objects.requireNonNullElse(findExternalSource(snapshot, file), "metadata");
  }
}
