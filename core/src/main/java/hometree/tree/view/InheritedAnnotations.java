package hometree.tree.view;

import hometree.index.RecordTable;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.copies.Fingerprint;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.EditOrigins;
import hometree.tree.listing.ContainerResolver;
import hometree.tree.listing.TreeState;
import hometree.tree.rule.Rule;
import hometree.tree.rule.RuleEvaluator;
import hometree.tree.rule.UntrustedFields;
import hometree.tree.structure.FolderTree;
import java.util.Arrays;
import java.util.HashSet;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps shared annotations from widening a {@link Scope}. A scanner's match is no permission: an
 * edit grants the entry on which it was made, and another file only while that has the same path or
 * content. It grants no other directory, because a copy may hold further files.
 */
final class InheritedAnnotations {
  private final TreeState state;
  private final ContainerResolver resolver;
  private final RoaringBitmap connectedRows = new RoaringBitmap();

  InheritedAnnotations(TreeState state) {
    this.state = state;
    resolver = new ContainerResolver(state);
    state.annotations.getCandidates(Fields.EDGE_PREFIX).stream()
        .map(state.snapshot::findRow)
        .filter(row -> row != RecordTable.NONE)
        .forEach(connectedRows::add);
  }

  /** Returns the members {@code rows} of {@code folder} that a grant of that folder covers. */
  RoaringBitmap selectGrantedRows(FolderTree.Node folder, RoaringBitmap rows) {
    int[] refusedRows =
        RoaringBitmap.and(rows, connectedRows).stream()
            .filter(row -> !isGranted(folder, row))
            .toArray();
    return RoaringBitmap.andNot(rows, RoaringBitmap.bitmapOf(refusedRows));
  }

  private boolean isGranted(FolderTree.Node folder, int row) {
    Component component = Component.ofRecord(state.snapshot, state.table.getRecord(row));
    UntrustedFields untrusted = findUntrustedFields(component, row);
    Rule rule = folder.getDefinition().rule();
    return untrusted.fields().isEmpty()
        || folder.records.stream()
            .filter(record -> !record.deleted())
            .map(record -> Fields.LINK_PREFIX + record.id())
            .filter(field -> !untrusted.fields().contains(field))
            .anyMatch(field -> component.findValueRow(field) != RecordTable.NONE)
        || (rule != null
            && new RuleEvaluator(rule, state.snapshot, state.getColumns(), resolver)
                .matchesRow(row, untrusted));
  }

  private UntrustedFields findUntrustedFields(Component component, int row) {
    UntrustedFields untrusted = new UntrustedFields(new HashSet<>(), new HashSet<>());
    component
        .readAnnotations()
        .forEach((field, annotation) -> {
          Revision winner = annotation.winner();
          if (annotation.leaves().stream()
              .filter(leaf -> leaf.body().equals(winner.body()))
              .map(leaf -> EditOrigins.findOrigin(state.snapshot, component, leaf))
              .anyMatch(origin -> isEquivalent(origin, row))) {
            return;
          }
          untrusted.fields().add(field);
          if (Stream.concat(annotation.leaves().stream(), annotation.history().stream())
              .map(Revision::body)
              .anyMatch(body -> !body.deleted() && !body.equals(winner.body()))) {
            untrusted.replacedFields().add(field);
          }
        });
    return untrusted;
  }

  /** Returns whether {@code row} is {@code origin}, or a file with its latest path or content. */
  private boolean isEquivalent(Id origin, int row) {
    Id id = state.table.getRecordId(state.table.getRecord(row));
    if (origin.equals(id)) {
      return true;
    }
    Anchor expected = Anchor.findLatest(state.snapshot, origin);
    Anchor actual = Anchor.describeEntry(state.snapshot, id);
    if (state.table.getType(row) == RecordType.DIRECTORY || expected == null || actual == null) {
      return false;
    }
    if (expected.getVolume().equals(actual.getVolume())
        && Arrays.equals(expected.getPath(), actual.getPath())) {
      return true;
    }
    byte[] expectedDigest =
        Fingerprint.findSha256(state.snapshot, origin, findContentVersion(origin, expected));
    byte[] actualDigest = Fingerprint.findSha256(state.snapshot, id, actual.getContentVersion());
    return expected.getSize() == actual.getSize()
        && ((expectedDigest != null && actualDigest != null)
            ? Arrays.equals(expectedDigest, actualDigest)
            : expected.getModifiedMillis() == actual.getModifiedMillis());
  }

  /** A tombstone may omit the content version, which the stored anchor retains. */
  private Id findContentVersion(Id file, Anchor latest) {
    Anchor stored =
        latest.getContentVersion().isNone() ? Anchor.findStored(state.snapshot, file) : null;
    return stored != null
            && stored.getSize() == latest.getSize()
            && stored.getModifiedMillis() == latest.getModifiedMillis()
        ? stored.getContentVersion()
        : latest.getContentVersion();
  }
}
