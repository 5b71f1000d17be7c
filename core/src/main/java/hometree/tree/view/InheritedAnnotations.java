package hometree.tree.view;

import hometree.index.RecordTable;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.RowAccess;
import hometree.tree.copies.Fingerprint;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.ContentBinding;
import hometree.tree.identity.EditOrigins;
import hometree.tree.listing.ContainerResolver;
import hometree.tree.listing.TreeState;
import hometree.tree.rule.Rule;
import hometree.tree.rule.RuleEvaluator;
import hometree.tree.rule.UntrustedFields;
import hometree.tree.structure.FolderTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps shared annotations from widening a {@link Scope}. A scanner's match is no permission: an
 * edit grants the entry on which it was made, and another file only while that has the same path or
 * content. It grants no other directory, because a copy may hold further files.
 */
final class InheritedAnnotations {
  private static final Body HIDDEN_VALUE = Body.ofText("true");

  private final TreeState state;
  private final ContainerResolver resolver;
  private final boolean grantsEqualContent;
  private final RoaringBitmap connectedRows = new RoaringBitmap();

  /** The entries that only an edit of another entry has unhidden. */
  private final RoaringBitmap unhiddenRows = new RoaringBitmap();

  /** {@link #unhiddenRows} and their descendants. */
  private final RoaringBitmap unhiddenSubtreeRows = new RoaringBitmap();

  InheritedAnnotations(TreeState state, boolean grantsEqualContent) {
    this.state = state;
    this.grantsEqualContent = grantsEqualContent;
    resolver = new ContainerResolver(state);
    state.annotations.getCandidates(Fields.EDGE_PREFIX).stream()
        .map(state.snapshot::findRow)
        .filter(row -> row != RecordTable.NONE)
        .forEach(connectedRows::add);
    state.annotations.getCandidates(Fields.HIDDEN).stream()
        .map(state.snapshot::findRow)
        .filter(row -> connectedRows.contains(row) && state.isShown(row) && isUnhiddenByOther(row))
        .forEach(unhiddenRows::add);
    IntArrayList pendingRows = IntArrayList.wrap(unhiddenRows.toArray());
    RowAccess access = new RowAccess(state);
    while (!pendingRows.isEmpty()) {
      int row = pendingRows.popInt();
      if (unhiddenSubtreeRows.checkedAdd(row)) {
        access.forEachChildRow(row, pendingRows::add);
      }
    }
  }

  /** Returns whether a scope must treat {@code row} as hidden, although its component is not. */
  boolean staysHidden(int row) {
    return unhiddenRows.contains(row);
  }

  boolean isConnectedFile(int row) {
    return connectedRows.contains(row) && state.table.getType(row) != RecordType.DIRECTORY;
  }

  ContentBinding createBinding(int fileRow) {
    Revision file = state.table.readWinner(fileRow);
    Id id = file.key().subject();
    return new ContentBinding(
        id,
        file.contentVersion(),
        Fingerprint.findSha256(state.snapshot, id, file.contentVersion()));
  }

  /**
   * Returns the notes, tags and ratings of {@code row} that were written on another existing file,
   * which has other content and is not among {@code scopeRows}.
   */
  List<Revision> listOutsideEdits(int row, RoaringBitmap scopeRows) {
    if (!isConnectedFile(row)) {
      return List.of();
    }
    Component component = Component.ofRecord(state.snapshot, state.table.getRecord(row));
    Set<Id> outsiders =
        component
            .streamMemberRows()
            .filter(member -> state.isShown(member) && !scopeRows.contains(member))
            .mapToObj(member -> state.table.getRecordId(state.table.getRecord(member)))
            .filter(member -> !isEquivalent(member, row))
            .collect(Collectors.toSet());
    return outsiders.isEmpty()
        ? List.of()
        : component.readAnnotations().values().stream()
            .filter(annotation -> isDescriptive(annotation.key().field()))
            .flatMap(annotation ->
                Stream.concat(annotation.leaves().stream(), annotation.history().stream()))
            .filter(
                edit -> outsiders.contains(EditOrigins.findOrigin(state.snapshot, component, edit)))
            .toList();
  }

  /** Returns the fields of {@code row} whose winner is one of {@code edits}. */
  Set<String> selectWinningFields(int row, List<Revision> edits) {
    Map<String, RecordState> annotations =
        Component.ofRecord(state.snapshot, state.table.getRecord(row)).readAnnotations();
    return annotations.values().stream()
        .filter(annotation -> edits.contains(annotation.winner()))
        .map(annotation -> annotation.key().field())
        .collect(Collectors.toSet());
  }

  /** Returns those of {@code rows} that share their annotations with another entry. */
  RoaringBitmap selectConnectedRows(RoaringBitmap rows) {
    return RoaringBitmap.and(rows, connectedRows);
  }

  private static boolean isDescriptive(String field) {
    return field.equals(Fields.NOTE)
        || field.equals(Fields.RATING)
        || field.startsWith(Fields.TAG_PREFIX);
  }

  /** Returns the members {@code rows} of {@code folder} that a grant of that folder covers. */
  RoaringBitmap selectGrantedRows(FolderTree.Node folder, RoaringBitmap rows) {
    int[] refusedRows =
        RoaringBitmap.and(rows, connectedRows).stream()
            .filter(row -> !isGranted(folder, row))
            .toArray();
    return RoaringBitmap.andNot(
        rows, RoaringBitmap.or(RoaringBitmap.bitmapOf(refusedRows), unhiddenSubtreeRows));
  }

  /**
   * No directory is equivalent to the one that it was moved from, so it counts its own flag only.
   */
  private boolean isUnhiddenByOther(int row) {
    int record = state.table.getRecord(row);
    Component component = Component.ofRecord(state.snapshot, record);
    RecordState flag = component.readAnnotations().get(Fields.HIDDEN);
    return flag != null
        && !flag.winner().body().equals(HIDDEN_VALUE)
        && !isTrusted(component, flag, row)
        && Stream.concat(flag.leaves().stream(), flag.history().stream())
            .filter(revision -> revision.body().equals(HIDDEN_VALUE))
            .anyMatch(revision -> isConnectedFile(row) || grantsRow(component, revision, row));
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
    UntrustedFields untrusted = new UntrustedFields(new HashSet<>(), new HashSet<>(), Set.of());
    component
        .readAnnotations()
        .forEach((field, annotation) -> {
          Revision winner = annotation.winner();
          if (isTrusted(component, annotation, row)) {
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

  private boolean isTrusted(Component component, RecordState annotation, int row) {
    return annotation.leaves().stream()
        .filter(leaf -> leaf.body().equals(annotation.winner().body()))
        .anyMatch(leaf -> grantsRow(component, leaf, row));
  }

  private boolean grantsRow(Component component, Revision edit, int row) {
    ContentBinding binding = ContentBinding.findBinding(state.snapshot, edit);
    return binding == null
        ? isEquivalent(EditOrigins.findOrigin(state.snapshot, component, edit), row)
        : grantsEqualContent && hasBoundContent(binding, row);
  }

  private boolean hasBoundContent(ContentBinding binding, int row) {
    if (!isConnectedFile(row)) {
      return false;
    }
    ContentBinding actual = createBinding(row);
    if (binding.sha256() != null && actual.sha256() != null) {
      return Arrays.equals(binding.sha256(), actual.sha256());
    }
    Anchor bound = Anchor.findLatest(state.snapshot, binding.file());
    return bound != null
        && findContentVersion(binding.file(), bound).equals(binding.contentVersion())
        && (actual.file().equals(binding.file()) || hasEqualContent(binding.file(), bound, row));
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
    return grantsEqualContent && hasEqualContent(origin, expected, row);
  }

  /** Without both digests, size and mtime decide, unless a write to {@code row} has kept them. */
  private boolean hasEqualContent(Id origin, Anchor expected, int row) {
    byte[] expectedDigest =
        Fingerprint.findSha256(state.snapshot, origin, findContentVersion(origin, expected));
    byte[] actualDigest = createBinding(row).sha256();
    RecordState actual = state.table.readState(row);
    if (expectedDigest != null && actualDigest != null) {
      return expected.getSize() == actual.winner().body().size()
          && Arrays.equals(expectedDigest, actualDigest);
    }
    Predicate<Revision> hasEqualMetadata =
        revision ->
            revision.body().size() == expected.getSize()
                && revision.body().modifiedMillis() == expected.getModifiedMillis();
    return hasEqualMetadata.test(actual.winner())
        && actual.history().stream()
            .filter(revision -> !revision.body().deleted())
            .filter(hasEqualMetadata)
            .allMatch(
                revision -> revision.contentVersion().equals(actual.winner().contentVersion()));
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
