package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Leaf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the parts of an entry's details into the leaves of each annotated field. */
public final class FieldCollector {
  private static final Leaf NO_WINNER = new Leaf(null, "");

  private final Map<String, List<Leaf>> leaves = new TreeMap<>();

  public FieldCollector(Map<String, String> attributes, List<String> tags, List<String> links) {
    attributes.forEach(this::addValue);
    tags.forEach(tag -> addValue(DeviceState.TAG_PREFIX + tag, ""));
    links.forEach(_ -> addValue(DeviceState.LINK_FIELD, ""));
  }

  /** Adds the revision of a winner, which is a removal unless the field has a value. */
  public void addWinner(String field, String revision) {
    if (isAnnotation(field)) {
      List<Leaf> fieldLeaves = getFieldLeaves(field);
      fieldLeaves.set(0, new Leaf(fieldLeaves.getFirst().value(), revision));
    }
  }

  public void addLoser(String field, @Nullable String value, String revision) {
    if (isAnnotation(field)) {
      getFieldLeaves(field)
          .add(new Leaf(value != null && field.contains(":") ? "" : value, revision));
    }
  }

  /** Adds a value of a missing entry, whose values come greatest first and without removals. */
  public void addMissingValue(String field, @Nullable String value, String revision) {
    addLoser(field, value, revision);
    getFieldLeaves(field).remove(NO_WINNER);
  }

  public Map<String, List<Leaf>> getLeaves() {
    return leaves;
  }

  private void addValue(String field, String value) {
    getFieldLeaves(field).set(0, new Leaf(value, ""));
  }

  private List<Leaf> getFieldLeaves(String field) {
    return leaves.computeIfAbsent(
        field.startsWith(DeviceState.LINK_FIELD) ? DeviceState.LINK_FIELD : field,
        _ -> new ArrayList<>(List.of(NO_WINNER)));
  }

  private static boolean isAnnotation(String field) {
    return Stream.of("note", "rating", DeviceState.TAG_PREFIX, DeviceState.LINK_FIELD)
        .anyMatch(field::startsWith);
  }
}
