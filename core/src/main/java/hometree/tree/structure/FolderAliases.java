package hometree.tree.structure;

import hometree.index.DeliveredEdits;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.VersionVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a folder and its salvaged copies, its <i>aliases</i>, as one folder, until the salvaging
 * device has merged them. Every folder is its own alias. Immutable. See {@code
 * journal/salvaged-edits.md}.
 */
public final class FolderAliases {
  static final FolderAliases EMPTY = new FolderAliases();

  /** Only for folders that have several aliases. The original comes first. */
  private final Map<Id, List<Id>> aliasesById = new HashMap<>();

  /** The provenance of the aliases' revisions and links, by copy. */
  private final Map<Id, Id> originalRevisions = new HashMap<>();

  /** The inverse of {@link #originalRevisions}. */
  private final Map<Id, Id> copiedRevisions = new HashMap<>();

  private FolderAliases() {}

  static FolderAliases read(ReplicaSnapshot snapshot) {
    FolderAliases result = new FolderAliases();
    SalvagedEdits.readOriginalFolders(snapshot).forEach(result::addCopy);
    for (Id alias : result.aliasesById.keySet()) {
      result.originalRevisions.putAll(SalvagedEdits.readOriginals(snapshot, alias));
    }
    result.originalRevisions.forEach(
        (copy, original) -> result.copiedRevisions.put(original, copy));
    return result;
  }

  boolean isEmpty() {
    return aliasesById.isEmpty();
  }

  public List<Id> listAliases(Id folder) {
    return aliasesById.getOrDefault(folder, List.of(folder));
  }

  /** Returns the revision that holds the name, the parent and the deletion of {@code folder}. */
  public Revision findLocation(ReplicaSnapshot snapshot, Id folder) {
    return Objects.requireNonNull(findWinner(snapshot, folder, RecordKey::ofEntity));
  }

  /**
   * Returns whether a later removal from an alias or a duplicate of {@code folder} overrides its
   * link.
   */
  public boolean isLinkRemoved(ReplicaSnapshot snapshot, Id entry, Id folder) {
    if (!aliasesById.containsKey(folder)) {
      return DeliveredEdits.isRemovedDuplicateLink(snapshot, entry, folder);
    }
    Revision winner =
        findWinner(snapshot, folder, alias -> new RecordKey(entry, Fields.LINK_PREFIX + alias));
    return winner != null && winner.body().deleted();
  }

  /** Returns the winner among the aliases' records. A copy yields to its original's record. */
  @Nullable Revision findWinner(
      ReplicaSnapshot snapshot, Id folder, Function<Id, RecordKey> keyOfAlias) {
    List<Id> aliases = aliasesById.get(folder);
    if (aliases == null) {
      return snapshot.findWinner(keyOfAlias.apply(folder));
    }
    return aliases.stream()
        .flatMap(alias -> Stream.ofNullable(snapshot.findState(keyOfAlias.apply(alias))))
        .flatMap(state -> state.leaves().stream())
        .max(
            Comparator.comparing((Revision leaf) -> !hasOriginal(snapshot, leaf))
                .thenComparing(Comparator.naturalOrder()))
        .orElse(null);
  }

  /** Returns whether {@code vector} covers {@code edit} of {@code folder}, or a duplicate. */
  boolean isCovered(ReplicaSnapshot snapshot, VersionVector vector, Id folder, Id edit) {
    return aliasesById.containsKey(folder)
        ? Stream.of(
                edit,
                originalRevisions.getOrDefault(edit, edit),
                copiedRevisions.getOrDefault(edit, edit))
            .anyMatch(vector::covers)
        : SalvagedEdits.isCovered(snapshot, vector, folder, edit);
  }

  private void addCopy(Id copy, Id original) {
    if (!listAliases(original).contains(copy)) {
      List<Id> aliases = new ArrayList<>(listAliases(original));
      aliases.addAll(listAliases(copy));
      aliases.forEach(alias -> aliasesById.put(alias, aliases));
    }
  }

  private boolean hasOriginal(ReplicaSnapshot snapshot, Revision revision) {
    Id original = originalRevisions.get(revision.id());
    return original != null && snapshot.covers(original);
  }
}
