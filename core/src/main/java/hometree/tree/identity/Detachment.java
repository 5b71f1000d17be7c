package hometree.tree.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.tree.column.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Separates one entry from the other members of its component, and divides their values. A part is
 * a list of the members that are connected afterwards.
 */
public final class Detachment {
  private final ReplicaSnapshot snapshot;
  private final Id entry;
  private final Component component;
  private final Map<String, RecordState> annotations;

  /** An existing member that takes over the entry's edges, so that it loses no annotation. */
  private final @Nullable Id successor;

  /** The entry's part comes first. */
  private final List<List<Id>> parts = new ArrayList<>();

  public Detachment(ReplicaSnapshot snapshot, Id entry) {
    this.snapshot = snapshot;
    this.entry = entry;
    this.component = Component.of(snapshot, entry);
    this.annotations = component.readAnnotations();
    this.successor =
        component.listLiveMembers().stream()
            .filter(member -> !member.equals(entry) && !isOnRemovedVolume(snapshot, member))
            .findFirst()
            .orElse(null);
    parts.add(List.of(entry));
    if (successor == null) {
      parts.addAll(component.listPartsWithout(entry));
    } else {
      parts.add(component.listMembers().stream().filter(member -> !member.equals(entry)).toList());
    }
  }

  /**
   * Returns one revision for each distinct value that a side keeps by default, with the side on
   * which it was written. A removal counts only in a field that also has a value.
   */
  public Map<Revision, Side> listValues() {
    Map<Revision, Side> values = listCurrentValues();
    for (RecordState annotation : annotations.values()) {
      for (List<Id> part : parts) {
        findOverwrittenValue(annotation, part)
            .ifPresent(value -> values.put(value, getSide(part.getFirst())));
      }
    }
    return values;
  }

  /**
   * Rejects the entry's edges, and gives each side the values that were chosen for it.
   *
   * @param choices by revision ID, or else by field; a revision may also be one of the history
   * @param defaultSide for the other values; null leaves each with the side on which it was
   *     written, and returns to a part the value that an edit of another part has overwritten
   */
  public void writeTo(
      Transaction transaction, Map<String, Side> choices, @Nullable Side defaultSide) {
    List<Id> neighbors = component.listNeighbors(entry);
    if (neighbors.isEmpty()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          entry + " shares its annotations with no other entry: there is nothing to detach");
    }
    SortedMap<Revision, Side> sides = assignSides(choices, defaultSide);
    List<Revision> droppedLeaves = new ArrayList<>();
    for (RecordState annotation : annotations.values()) {
      Map<List<Id>, List<Body>> keptByPart = new LinkedHashMap<>();
      List<Revision> dropped = new ArrayList<>();
      for (List<Id> part : parts) {
        List<Body> keptBodies = listKeptBodies(annotation, sides, part);
        if (keptBodies.isEmpty() && defaultSide == null) {
          keptBodies =
              findOverwrittenValue(annotation, part).stream()
                  .filter(value -> !sides.containsKey(value))
                  .map(Revision::body)
                  .toList();
        }
        keptByPart.put(part, keptBodies);
        dropped.addAll(listDroppedLeaves(annotation, keptBodies, part));
      }
      annotation.leaves().forEach(leaf -> EditOrigins.markAssigned(transaction, leaf));
      keptByPart.forEach(
          (part, keptBodies) -> copyValues(transaction, annotation, keptBodies, part, dropped));
      droppedLeaves.addAll(dropped);
    }
    new AnnotationWriter(transaction, entry).writeAnchor();
    if (successor != null) {
      for (List<Id> part : component.listPartsWithout(entry)) {
        if (!part.contains(successor)) {
          Edges.writeEdge(transaction, successor, part.getFirst());
        }
      }
    }
    // An existing member must stay detached if it later leaves the component of the neighbors.
    Stream.concat(neighbors.stream(), component.listLiveMembers().stream())
        .filter(member -> !member.equals(entry))
        .distinct()
        .forEach(member -> Edges.rejectEdge(transaction, entry, member));
    AnnotationWriter.writeMarkers(transaction, droppedLeaves);
  }

  private static boolean isOnRemovedVolume(ReplicaSnapshot snapshot, Id member) {
    Anchor anchor = Anchor.describeEntry(snapshot, member);
    return anchor != null && snapshot.getHousehold().retiredVolumes().contains(anchor.getVolume());
  }

  private Map<Revision, Side> listCurrentValues() {
    Map<Revision, Side> values = new LinkedHashMap<>();
    for (RecordState annotation : annotations.values()) {
      if (annotation.leaves().stream().anyMatch(leaf -> !leaf.body().deleted())) {
        Component.selectDistinctValues(annotation.leaves())
            .forEach(value -> values.put(value, findOriginSide(annotation, value)));
      }
    }
    return values;
  }

  /** Returns the last value that was written on {@code part}, unless a leaf was written there. */
  private Optional<Revision> findOverwrittenValue(RecordState annotation, List<Id> part) {
    Predicate<Revision> isOwn = revision -> part.contains(findOrigin(revision));
    return annotation.leaves().stream().anyMatch(isOwn)
        ? Optional.empty()
        : annotation.history().stream()
            .filter(isOwn)
            .findFirst()
            .filter(revision -> !revision.body().deleted());
  }

  private SortedMap<Revision, Side> assignSides(
      Map<String, Side> choices, @Nullable Side defaultSide) {
    SortedMap<Revision, Side> sides = new TreeMap<>(listCurrentValues());
    if (defaultSide != null) {
      sides.replaceAll((_, _) -> defaultSide);
    }
    Set<Revision> listedValues = listValues().keySet();
    Map<Revision, Side> byRevision = new HashMap<>();
    choices.forEach((name, side) -> {
      String folded = Names.foldText(name.strip());
      List<Revision> values = selectField(sides.keySet(), folded);
      if (values.isEmpty()) {
        values = selectField(listedValues, folded);
      }
      values.forEach(value -> sides.put(value, side));
      if (values.isEmpty()) {
        byRevision.put(getRevision(folded), side);
      }
    });
    sides.putAll(byRevision);
    return sides;
  }

  private static List<Revision> selectField(Set<Revision> values, String foldedField) {
    return values.stream()
        .filter(value -> Names.foldText(value.key().field()).equals(foldedField))
        .toList();
  }

  private Revision getRevision(String id) {
    return annotations.values().stream()
        .flatMap(annotation ->
            Stream.concat(annotation.leaves().stream(), annotation.history().stream()))
        .filter(revision -> revision.id().toString().equals(id))
        .findFirst()
        .orElseThrow(() ->
            new HometreeException(
                ErrorCode.INVALID_REQUEST,
                "\"%s\" is neither a field nor a revision of %s: list its values again"
                    .formatted(id, entry)));
  }

  /**
   * Returns the values of one field that {@code sides} gives to {@code part}, in ascending order.
   */
  private List<Body> listKeptBodies(
      RecordState annotation, SortedMap<Revision, Side> sides, List<Id> part) {
    Side side = getSide(part.getFirst());
    return sides.entrySet().stream()
        .filter(choice -> choice.getValue() == side || choice.getValue() == Side.BOTH)
        .map(Map.Entry::getKey)
        .filter(value -> value.key().field().equals(annotation.key().field()))
        .filter(value ->
            side == Side.ENTRY
                || findOriginSide(annotation, value) == Side.ENTRY
                || streamOrigins(annotation, value).anyMatch(part::contains))
        .map(Revision::body)
        .toList();
  }

  /**
   * Writes to {@code part} those of {@code keptBodies} that it does not hold. It also writes those
   * that another part drops: a concurrent detachment may drop the leaf that this part holds.
   */
  private static void copyValues(
      Transaction transaction,
      RecordState annotation,
      List<Body> keptBodies,
      List<Id> part,
      List<Revision> droppedLeaves) {
    String field = annotation.key().field();
    List<Body> heldBodies =
        annotation.leaves().stream()
            .filter(leaf -> part.contains(leaf.key().subject()))
            .map(Revision::body)
            .filter(keptBodies::contains)
            .filter(body ->
                body.deleted()
                    || droppedLeaves.stream().noneMatch(leaf -> leaf.body().equals(body)))
            .distinct()
            .toList();
    if (!heldBodies.reversed().equals(keptBodies)) {
      AnnotationWriter writer =
          new AnnotationWriter(
              transaction, transaction.getSnapshot(), part.getFirst(), part::contains);
      // In ascending order and without parents, so that the winner and its conflicts stay as they
      // were.
      keptBodies.stream()
          .filter(body -> !heldBodies.contains(body) || body.equals(keptBodies.getLast()))
          .forEach(body -> writer.supersedeLeaves(field, body, List.of()));
    }
  }

  /** Returns the leaves that {@code part} holds but does not keep. */
  private static List<Revision> listDroppedLeaves(
      RecordState annotation, List<Body> keptBodies, List<Id> part) {
    return annotation.leaves().stream()
        .filter(leaf -> part.contains(leaf.key().subject()))
        .filter(leaf ->
            !keptBodies.contains(leaf.body()) && !(keptBodies.isEmpty() && leaf.body().deleted()))
        .toList();
  }

  private Side findOriginSide(RecordState annotation, Revision value) {
    return streamOrigins(annotation, value)
        .map(this::getSide)
        .reduce((first, second) -> first == second ? first : Side.BOTH)
        .orElseThrow();
  }

  /** Returns the origins of {@code value} and of the leaves that have its body. */
  private Stream<Id> streamOrigins(RecordState annotation, Revision value) {
    return Stream.concat(Stream.of(value), annotation.leaves().stream())
        .filter(revision -> revision.body().equals(value.body()))
        .map(this::findOrigin);
  }

  private Id findOrigin(Revision revision) {
    return EditOrigins.findOrigin(snapshot, component, revision);
  }

  private Side getSide(Id member) {
    return member.equals(entry) ? Side.ENTRY : Side.OTHERS;
  }
}
