package hometree.tree.edit;

import hometree.index.RecordTable;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.tree.Edit;
import hometree.tree.TreeEditor;
import hometree.tree.column.Names;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.identity.Component;
import hometree.tree.listing.TreeState;
import hometree.tree.view.Attributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Writes edits of attributes and tags into one transaction. */
final class AttributeWriter {
  /** Bounds the time for which one request holds the apply thread. */
  static final int MAX_CHANGES = 100_000;

  private final TreeState state;
  private final Transaction transaction;

  /** By least member and folded tag: the live spellings, including this writer's changes. */
  private final Map<Id, Map<String, List<String>>> liveTags = new HashMap<>();

  private final Map<Id, Integer> newTagCounts = new HashMap<>();

  AttributeWriter(TreeState state, Transaction transaction) {
    this.state = state;
    this.transaction = transaction;
  }

  /** Validates {@code edits} and returns them with current IDs and values in their stored form. */
  static List<Edit> normalizeEdits(UnaryOperator<Id> resolveEntry, List<Edit> edits) {
    long changeCount =
        edits.stream()
            .mapToLong(
                edit -> (long) edit.set().size() + edit.addTags().size() + edit.removeTags().size())
            .sum();
    if (edits.size() > TreeEditor.MAX_EDITS || changeCount > MAX_CHANGES) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the request has "
              + edits.size()
              + " edits with "
              + changeCount
              + " changes: split it into at most "
              + TreeEditor.MAX_EDITS
              + " edits and "
              + MAX_CHANGES
              + " changes");
    }
    return edits.stream().map(edit -> normalizeEdit(resolveEntry, edit)).toList();
  }

  /**
   * Writes the result of {@link #normalizeEdits}. All bases refer to the state before the request,
   * in which several of the edited entries may share their annotations.
   */
  void writeEdits(List<Edit> edits) {
    edits.stream()
        .filter(edit -> !edit.baseRevisions().isEmpty())
        .forEach(this::checkBaseRevisions);
    edits.forEach(this::writeEdit);
  }

  private void checkBaseRevisions(Edit edit) {
    AnnotationWriter writer = new AnnotationWriter(transaction, state.snapshot, edit.id());
    edit.baseRevisions()
        .forEach((field, base) ->
            checkBaseRevision(
                edit.id(), field, writer.readLeaves(resolveField(writer, field, base)), base));
  }

  /**
   * Returns {@code field}, with a tag in the spelling of a live one: that of {@code base}, if any.
   */
  private String resolveField(AnnotationWriter writer, String field, Id base) {
    if (!field.startsWith(Fields.TAG_PREFIX)) {
      return field;
    }
    String foldedTag = Names.foldText(field.substring(Fields.TAG_PREFIX.length()));
    return getLiveTags(writer.getComponent()).getOrDefault(foldedTag, List.of()).stream()
        .map(spelling -> Fields.TAG_PREFIX + spelling)
        .max(
            Comparator.comparing(
                live -> writer.readLeaves(live).stream().anyMatch(leaf -> leaf.id().equals(base))))
        .orElse(field);
  }

  private void writeEdit(Edit edit) {
    AnnotationWriter writer = new AnnotationWriter(transaction, state.snapshot, edit.id());
    edit.set()
        .forEach((field, value) -> {
          if (value.isEmpty()) {
            writer.removeValue(field);
          } else {
            writer.putValue(field, Body.ofText(value));
          }
        });
    edit.removeTags().forEach(tag -> removeTag(writer, tag));
    edit.addTags().forEach(tag -> addTag(writer, edit.id(), tag));
  }

  /** Returns the failure of an edit whose base revision is no longer the winner. */
  static HometreeException createChangedError(String field, String subject) {
    return new HometreeException(
        ErrorCode.EDIT_CONFLICT,
        field
            + " of "
            + subject
            + " has changed since it was read: read it again and repeat the edit");
  }

  private static Edit normalizeEdit(UnaryOperator<Id> resolveEntry, Edit edit) {
    Map<String, String> values = new LinkedHashMap<>();
    edit.set()
        .forEach((name, text) -> {
          String field = Attributes.normalizeField(name);
          values.put(field, Attributes.normalizeValue(field, text));
        });
    Map<String, Id> baseRevisions = new LinkedHashMap<>();
    edit.baseRevisions()
        .forEach((name, base) ->
            baseRevisions.put(
                name.startsWith(Fields.TAG_PREFIX) ? name : Attributes.normalizeField(name), base));
    List<String> added = edit.addTags().stream().map(Attributes::normalizeTag).toList();
    List<String> removed = edit.removeTags().stream().map(Attributes::normalizeTag).toList();
    Set<String> foldedRemoved = removed.stream().map(Names::foldText).collect(Collectors.toSet());
    for (String tag : added) {
      if (foldedRemoved.contains(Names.foldText(tag))) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST,
            "tag \"" + tag + "\" is in both add_tags and remove_tags: give it once");
      }
    }
    return new Edit(resolveEntry.apply(edit.id()), values, added, removed, baseRevisions);
  }

  private static void checkBaseRevision(Id id, String field, List<Revision> leaves, Id base) {
    boolean isUnchanged =
        leaves.isEmpty()
            ? base.isNone()
            : leaves.getFirst().id().equals(base)
                || (base.isNone() && leaves.getFirst().body().deleted());
    if (!isUnchanged) {
      throw createChangedError(field, id.toString());
    }
  }

  private void addTag(AnnotationWriter writer, Id id, String tag) {
    Map<String, List<String>> tags = getLiveTags(writer.getComponent());
    if (tags.size() >= Attributes.MAX_TAGS_PER_ENTRY && !tags.containsKey(Names.foldText(tag))) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          id
              + " would have more than "
              + Attributes.MAX_TAGS_PER_ENTRY
              + " tags: remove some first");
    }
    if (!tags.containsKey(Names.foldText(tag))
        && writer.readLeaves(Fields.TAG_PREFIX + tag).isEmpty()
        && writer.getComponent().getAnnotationRecordCount()
                + newTagCounts.merge(id, 1, Integer::sum)
            > Attributes.MAX_ANNOTATION_RECORDS_PER_ENTRY) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has had %d different tags and links: use one of its earlier tags, or its note"
              .formatted(id, Attributes.MAX_ANNOTATION_RECORDS_PER_ENTRY));
    }
    String spelling = tags.computeIfAbsent(Names.foldText(tag), _ -> List.of(tag)).getFirst();
    writer.putValue(Fields.TAG_PREFIX + spelling, Body.ofText(""));
  }

  private void removeTag(AnnotationWriter writer, String tag) {
    List<String> spellings = getLiveTags(writer.getComponent()).remove(Names.foldText(tag));
    // Another request in the same group commit may have added the tag.
    writer.removeValue(Fields.TAG_PREFIX + tag);
    for (String spelling : spellings == null ? List.<String>of() : spellings) {
      writer.removeValue(Fields.TAG_PREFIX + spelling);
    }
  }

  private Map<String, List<String>> getLiveTags(Component component) {
    return liveTags.computeIfAbsent(
        component.listMembers().getFirst(), _ -> readLiveTags(component));
  }

  private Map<String, List<String>> readLiveTags(Component component) {
    RecordTable table = transaction.getSnapshot().getTable();
    Map<String, List<String>> tags = new HashMap<>();
    component.forEachValueRow(
        field -> field.startsWith(Fields.TAG_PREFIX),
        row -> {
          String tag = table.getField(table.getRecord(row)).substring(Fields.TAG_PREFIX.length());
          tags.computeIfAbsent(Names.foldText(tag), _ -> new ArrayList<>()).add(tag);
        });
    return tags;
  }
}
