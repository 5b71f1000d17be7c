package hometree.tree;

import hometree.model.Id;
import hometree.tree.clutter.Clutter;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.ContentBinding;
import hometree.tree.rule.DirectoryResolver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The whole tree of one snapshot. Immutable and thread-safe. */
public interface TreeView extends TreeReader {
  @Override
  default void authorizeEdit(Id id) {}

  @Override
  default void authorizeDeletedFolder(Id id) {}

  @Override
  default boolean isOmittedCopy(Id id) {
    return false;
  }

  @Override
  default List<OmittedCopy> listOmittedCopies(Id id, String field) {
    return List.of();
  }

  @Override
  default List<ContentBinding> listBindings(List<Id> ids) {
    return List.of();
  }

  @Override
  default String describeGrantInputs(Id id) {
    return "";
  }

  @Override
  default void authorizeLinks(String folderPath) {}

  /** Returns the derived columns of the snapshot's table, which cover the snapshot. */
  RowColumns getColumns();

  /** Returns the positions of the snapshot's volumes and directories. */
  DirectoryResolver getDirectoryResolver();

  CopyGroups getCopyGroups();

  Clutter getClutter();

  RowAccess getRowAccess();

  /** Returns the number of regular files under {@code /Devices}, in constant time. */
  long getFileCount();

  /** Returns the entry that {@code id} or its alias names, with its path, or null. */
  @Nullable Entry findById(Id id);

  /**
   * Returns whether the virtual folder {@code id} is shown as a placeholder because of a deletion
   * that is not among {@code seenRevisions}.
   */
  boolean hasUnseenDeletion(Id id, List<Id> seenRevisions);

  /**
   * Returns this view without the names and annotations of the entries that its device excludes.
   */
  TreeView createGuestView();

  /** Returns whether {@code id} is an excluded entry whose annotations this view does not show. */
  boolean isWithheld(Id id);

  /** Returns a page of the records that have open conflicts, ordered by ID and field. */
  Page<Conflict> listConflicts(int limit, @Nullable String cursor);

  /** Returns a page of only the conflict that has {@code revision} as a leaf, or an empty one. */
  Page<Conflict> findConflict(Id revision);

  /**
   * Returns a page of the annotations that no entry shows, ordered by ID.
   *
   * @param folderPath null for all; otherwise only the entries that are linked into this folder
   */
  default Page<MissingEntry> listMissing(
      @Nullable String folderPath, int limit, @Nullable String cursor) {
    return searchMissing(new MissingQuery(folderPath, null, null, false), limit, cursor);
  }

  /** As {@link #listMissing}, for the entries that {@code query} selects. */
  Page<MissingEntry> searchMissing(MissingQuery query, int limit, @Nullable String cursor);

  /** Returns a page of the deleted virtual folders, the last deleted first. */
  Page<DeletedFolder> listDeletedFolders(int limit, @Nullable String cursor);

  Page<LostFile> listLostFiles(int limit, @Nullable String cursor);

  /** Returns the other members and the values of the component of {@code id}. */
  ComponentDetails describeComponent(Id id);
}
