package hometree.tree.view;

import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.tree.EntryDetails;
import hometree.tree.RevisionInfo;
import hometree.tree.listing.TreeState;
import hometree.tree.rule.RuleEvaluator;
import hometree.tree.rule.UntrustedFields;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps from a limited client what people wrote about a file outside its folders. Two copies go on
 * sharing their annotations after one of them is rewritten.
 */
record WithheldAnnotations(
    TreeState state, InheritedAnnotations inherited, RoaringBitmap scopeRows) {
  EntryDetails omitFrom(int row, EntryDetails details) {
    List<Revision> edits = inherited.listOutsideEdits(row, scopeRows);
    if (edits.isEmpty()) {
      return details;
    }
    Set<String> fields = inherited.selectWinningFields(row, edits);
    Set<Id> ids = edits.stream().map(Revision::id).collect(Collectors.toSet());
    return new EntryDetails(
        details.entry(),
        details.path(),
        omitFields(details.attributes(), fields),
        omitFields(details.revisions(), fields),
        details.tags().stream().filter(tag -> !fields.contains(Fields.TAG_PREFIX + tag)).toList(),
        details.linkFolderIds(),
        details.folder(),
        omitRevisions(details.conflicts(), ids),
        omitRevisions(details.history(), ids),
        details.annotatedCopies());
  }

  /** Evaluates again, without the withheld fields, each row in the scope that has one. */
  void correctMatches(RuleEvaluator evaluator, RoaringBitmap matches) {
    for (int row : inherited.selectConnectedRows(scopeRows)) {
      List<Revision> edits = inherited.listOutsideEdits(row, scopeRows);
      if (edits.isEmpty()) {
        continue;
      }
      if (evaluator.matchesRow(
          row, UntrustedFields.ofWithheld(inherited.selectWinningFields(row, edits)))) {
        matches.add(row);
      } else {
        matches.remove(row);
      }
    }
  }

  private static <T> Map<String, T> omitFields(Map<String, T> values, Set<String> fields) {
    Map<String, T> remaining = new TreeMap<>(values);
    remaining.keySet().removeAll(fields);
    return remaining;
  }

  private static List<RevisionInfo> omitRevisions(List<RevisionInfo> revisions, Set<Id> ids) {
    return revisions.stream().filter(info -> !ids.contains(info.revision())).toList();
  }
}
