package hometree.tree.structure;

import hometree.codec.BodyCodec;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.replica.VectorProperties;
import hometree.tree.rule.Rule;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The decoded winners of one folder and its properties.
 *
 * @param revisions the winners of {@link #LOCATION}, {@link Fields#RULE} and {@link
 *     Fields#GROUP_BY}; the folder's ID for a field that has its initial value
 * @param rule null if the folder has none, or one that this version cannot parse
 * @param deletedEdits the changes in the folder's subtree that its deletion had seen
 */
public record FolderRecord(
    Id id,
    Map<String, Id> revisions,
    Id parent,
    boolean deleted,
    Folder folder,
    @Nullable Rule rule,
    List<GroupLevel> levels,
    VersionVector deletedEdits) {

  /** The name and parent, which the folder's own record holds. */
  static final String LOCATION = "location";

  /**
   * A folder's property: a vector of the links that detachments have copied. A link that it covers
   * keeps the folder from a deletion only through {@link Fields#EDITED}.
   */
  public static final String COPIED_LINKS = "copied_links";

  private static final Folder UNNAMED = new Folder("", "", List.of());

  static final FolderRecord ROOT =
      new FolderRecord(
          Id.NONE, Map.of(), Id.NONE, false, UNNAMED, null, List.of(), VersionVector.EMPTY);

  public static FolderRecord decode(ReplicaSnapshot snapshot, Id id) {
    return decode(snapshot, FolderAliases.EMPTY, id, /* parsesRule= */ true);
  }

  /** Takes the values from all {@code aliases}, and {@link #revisions} only from {@code id}. */
  static FolderRecord decode(
      ReplicaSnapshot snapshot, FolderAliases aliases, Id id, boolean parsesRule) {
    Revision winner = aliases.findLocation(snapshot, id);
    Revision ruleEdit =
        aliases.findWinner(snapshot, id, alias -> new RecordKey(alias, Fields.RULE));
    Revision groupingEdit =
        aliases.findWinner(snapshot, id, alias -> new RecordKey(alias, Fields.GROUP_BY));
    Body body = winner.body();
    Folder folder = UNNAMED;
    Rule rule = null;
    List<GroupLevel> levels = List.of();
    VersionVector deletedEdits = VersionVector.EMPTY;
    try {
      Folder initial = decodeInitialDefinition(body);
      folder =
          new Folder(
              initial.name(),
              ruleEdit == null ? initial.rule() : ruleEdit.body().decodeText(),
              groupingEdit == null ? initial.groupBy() : decodeGrouping(groupingEdit.body()));
      deletedEdits =
          body.deleted() ? readDeletedEdits(snapshot, winner.key().subject()) : VersionVector.EMPTY;
      rule = !parsesRule || folder.rule().isBlank() ? null : Rule.parseStored(folder.rule());
      levels = GroupLevel.parseLevels(folder.groupBy());
    } catch (HometreeException e) {
      // A newer version may have written it; the rest of the tree must stay usable.
      LoggerFactory.getLogger(FolderRecord.class)
          .warn("folder {} is shown without its rule or grouping: {}", id, e.getMessage());
    }
    Map<String, Id> revisions =
        Map.of(
            LOCATION,
            findOwnRevision(snapshot, id, winner),
            Fields.RULE,
            findOwnRevision(snapshot, id, ruleEdit),
            Fields.GROUP_BY,
            findOwnRevision(snapshot, id, groupingEdit));
    return new FolderRecord(
        id,
        revisions,
        body.parent(),
        PlaceholderMoves.isDeleted(snapshot, winner),
        folder,
        rule,
        levels,
        deletedEdits);
  }

  /**
   * Returns the winner of the field of {@code edit} in {@code id}, or {@code id} if it has none.
   */
  private static Id findOwnRevision(ReplicaSnapshot snapshot, Id id, @Nullable Revision edit) {
    Revision own =
        edit == null || edit.key().subject().equals(id)
            ? edit
            : snapshot.findWinner(new RecordKey(id, edit.key().field()));
    return own == null ? id : own.id();
  }

  /** Returns the folder with a null {@link #rule}. */
  public static FolderRecord decodeUnparsed(ReplicaSnapshot snapshot, Id id) {
    return decode(snapshot, FolderAliases.EMPTY, id, /* parsesRule= */ false);
  }

  /** Returns the name in {@code body}, and the rule and grouping that no property has replaced. */
  public static Folder decodeInitialDefinition(Body body) {
    return body.data().length == 0 ? UNNAMED : BodyCodec.decodeFolder(body);
  }

  public static String encodeGrouping(List<String> keys) {
    return String.join(",", keys);
  }

  /** Returns the text of the rule or grouping {@code field} in the folder's own record. */
  public static String decodeInitialValue(Body folderBody, String field) {
    Folder initial = decodeInitialDefinition(folderBody);
    return field.equals(Fields.RULE) ? initial.rule() : encodeGrouping(initial.groupBy());
  }

  /**
   * Encodes {@code value}, and as the size a hash of the value that it hides in {@code folderBody}.
   */
  public static Body encodeProperty(String field, String value, Body folderBody) {
    return new Body(
        RecordType.PROPERTY,
        false,
        Id.NONE,
        Body.ofText(value).data(),
        hashInitialValue(folderBody, field),
        0,
        Body.NO_DATE,
        Id.NONE);
  }

  /**
   * Returns whether the writer of a revision of {@code property} saw its value in {@code
   * folderBody}.
   */
  public static boolean hasSeenValue(RecordState property, Body folderBody) {
    long hash = hashInitialValue(folderBody, property.key().field());
    return Stream.concat(property.leaves().stream(), property.history().stream())
        .anyMatch(revision -> revision.body().size() == hash);
  }

  private static long hashInitialValue(Body folderBody, String field) {
    return Integer.toUnsignedLong(decodeInitialValue(folderBody, field).hashCode());
  }

  /** Returns the winner of the folder's own record. */
  Id revision() {
    return revisions.getOrDefault(LOCATION, Id.NONE);
  }

  /** Returns whether {@code isCovered} accepts the edits of the rule and the grouping. */
  boolean arePropertiesCovered(Predicate<Id> isCovered) {
    return Stream.of(Fields.RULE, Fields.GROUP_BY)
        .map(field -> revisions.getOrDefault(field, id))
        .allMatch(edit -> edit.equals(id) || isCovered.test(edit));
  }

  /** Returns this folder as the tree shows it with its rule and links. */
  FolderRecord asLive() {
    return new FolderRecord(id, revisions, parent, false, folder, rule, levels, deletedEdits);
  }

  /** Returns this folder as the tree shows it if it only positions live descendants. */
  public FolderRecord asPlaceholder() {
    Folder nameOnly = new Folder(folder.name(), "", List.of());
    return new FolderRecord(id, revisions, parent, true, nameOnly, null, List.of(), deletedEdits);
  }

  private static List<String> decodeGrouping(Body body) {
    return body.data().length == 0 ? List.of() : List.of(body.decodeText().split(",", -1));
  }

  /** Concurrent deletions each leave a leaf, and together have seen the union. */
  private static VersionVector readDeletedEdits(ReplicaSnapshot snapshot, Id id) {
    return joinVectors(snapshot.findState(new RecordKey(id, Fields.DELETED_EDITS)));
  }

  /** Returns the union of the vectors in the leaves of {@code state}. */
  public static VersionVector joinVectors(@Nullable RecordState state) {
    return VectorProperties.listVectors(state).stream()
        .reduce(VersionVector.EMPTY, VersionVector::join);
  }
}
