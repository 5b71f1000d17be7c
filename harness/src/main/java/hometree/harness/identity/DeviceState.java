package hometree.harness.identity;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files and directories that a device lists, and its list of missing ones. */
public record DeviceState(List<ListedEntry> liveEntries, List<ListedEntry> missingEntries) {
  public static final String TAG_PREFIX = "tag:";
  public static final String LINK_FIELD = "link";

  /** A current revision of a field. A tag and a link have an empty value, a removal has none. */
  public record Leaf(@Nullable String value, String revision) {
    @Override
    public String toString() {
      return value + "@" + revision;
    }
  }

  /** What a listing tells of an entry. A directory has the size -1 and the mtime 0. */
  public record Metadata(String path, long size, long modifiedMillis) {
    public static Metadata ofDirectory(String path) {
      return new Metadata(path, -1, 0);
    }
  }

  /** An entry with the leaves of each annotated field, the winner first. */
  public record ListedEntry(String id, Metadata metadata, Map<String, List<Leaf>> fields) {
    List<Leaf> getLeaves(String field) {
      return fields.getOrDefault(field, List.of());
    }

    boolean hasRevision(String revision) {
      return fields.values().stream()
          .flatMap(List::stream)
          .anyMatch(leaf -> leaf.revision().equals(revision));
    }

    boolean hasValue(String field, @Nullable String value) {
      return getLeaves(field).stream().anyMatch(leaf -> Objects.equals(leaf.value(), value));
    }

    @Override
    public String toString() {
      return metadata.path() + " (" + id + ") " + fields;
    }
  }

  /** Removes {@code /Devices/DEVICE/} from {@code treePath}, or {@code /Devices/} for a drive. */
  public static String toVolumePath(String treePath) {
    return treePath.substring(
        treePath.startsWith("/Devices/volume")
            ? "/Devices/".length()
            : treePath.indexOf('/', "/Devices/".length()) + 1);
  }

  List<ListedEntry> listAllEntries() {
    return Stream.concat(liveEntries.stream(), missingEntries.stream()).toList();
  }

  @Nullable ListedEntry findLiveEntry(String path) {
    return liveEntries.stream()
        .filter(entry -> entry.metadata().path().equals(path))
        .findFirst()
        .orElse(null);
  }
}
