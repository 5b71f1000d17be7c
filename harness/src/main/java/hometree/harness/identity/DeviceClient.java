package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Leaf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The public requests of one device. A write returns false if its outcome is unknown. */
public interface DeviceClient {
  /** The virtual folder that {@link DeviceState#LINK_FIELD} refers to. */
  String ALBUM_PATH = "/Album";

  /** What {@code whereis} reports; {@code paths} includes the file itself. */
  record CopyReport(List<String> paths, int deviceCount) {}

  /** Returns what one snapshot shows, or null if the device does not answer now. */
  @Nullable DeviceState readState();

  CopyReport locateCopies(String id);

  void createAlbum();

  /** Sets {@code field}, or removes it if {@code value} is null, if its winner is {@code base}. */
  boolean writeField(String id, String field, @Nullable String value, @Nullable Leaf base);

  boolean resolveConflict(Leaf kept, List<Leaf> discarded);

  boolean attachMissing(String missingId, String liveId);

  boolean dismissMissing(String missingId);

  /** Detaches the entry if it has edges; {@code side} is entry, others or both. */
  boolean detachEntry(String id, String side);

  /** Returns whether a write applies to the state that {@link #readState} has just returned. */
  boolean isSynchronous();

  /** Returns false only if the state that the next write applies to lacks {@code revision}. */
  default boolean mayHoldRevision(String revision) {
    return true;
  }
}
