package hometree.api.endpoint;

import hometree.model.Fields;
import hometree.model.Id;
import hometree.tree.Edit;
import hometree.tree.TreeReader;
import hometree.tree.view.Attributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * An edit that the device repeats on an omitted {@code copy}. The page repeats a rating and the
 * removal of a tag only on the copies that it can see, so a limited client's rule would otherwise
 * list one of the others, with the former value.
 */
public record CopyEdit(TreeReader.OmittedCopy copy, Edit edit) {
  /** Returns the repetitions of {@code original} on the copies that {@code view} omits. */
  public static List<CopyEdit> listCopyEdits(TreeReader view, Edit original) {
    Map<String, Function<Id, Edit>> editsByField = new TreeMap<>();
    String rating = original.set().get(Fields.RATING);
    if (rating != null) {
      editsByField.put(
          Fields.RATING,
          copy -> new Edit(copy, Map.of(Fields.RATING, rating), List.of(), List.of(), Map.of()));
    }
    for (String tag : original.removeTags()) {
      editsByField.put(
          Fields.TAG_PREFIX + Attributes.normalizeTag(tag),
          copy -> new Edit(copy, Map.of(), List.of(), List.of(tag), Map.of()));
    }
    List<CopyEdit> copyEdits = new ArrayList<>();
    editsByField.forEach((field, createEdit) ->
        view.listOmittedCopies(original.id(), field)
            .forEach(copy -> copyEdits.add(new CopyEdit(copy, createEdit.apply(copy.id())))));
    return copyEdits;
  }
}
