package hometree.tree;

import hometree.model.Id;
import hometree.store.index.ReplicaSnapshot;
import hometree.tree.clutter.Clutter;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyGroups;
import hometree.tree.rule.DirectoryResolver;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The tree of one snapshot. Immutable and thread-safe.
 *
 * <p>Paths are separated by {@code /} and match ignoring case and Unicode form. Methods throw
 * {@link hometree.model.HometreeException} with {@code INVALID_PATH}, {@code NOT_FOUND}, {@code
 * NOT_A_DIRECTORY}, {@code INVALID_RULE} or {@code CURSOR_EXPIRED}.
 */
public interface TreeView {
  ReplicaSnapshot getSnapshot();

  /** Returns the derived columns of the snapshot's table, which cover the snapshot. */
  RowColumns getColumns();

  /** Returns the positions of the snapshot's volumes and directories. */
  DirectoryResolver getDirectoryResolver();

  CopyGroups getCopyGroups();

  Clutter getClutter();

  RowAccess getRowAccess();

  /** Returns the number of regular files under {@code /Devices}, in constant time. */
  long getFileCount();

  /** Returns the entry at {@code path}, or null if there is none. */
  @Nullable Entry find(String path);

  /** Returns the entry at {@code path}. */
  Entry resolve(String path);

  /** Returns the entry that {@code id} or its alias names, with its path, or null. */
  @Nullable Entry findById(Id id);

  /** Returns the entry whose {@link Entry#id}, or an alias of it, is {@code id}, with its path. */
  Entry resolveId(String id);

  EntryDetails stat(String path);

  EntryDetails statById(String id);

  /**
   * Returns the details of a listed entry without computing its path, or null if it has no record.
   */
  @Nullable EntryDetails findDetails(Entry entry);

  /** Returns a page of the directory at {@code path}. Virtual subfolders precede other entries. */
  Page<Entry> list(String path, PageRequest request);

  /** Returns a page of the entries that match {@code rule}, each with its path. */
  Page<Entry> search(String rule, PageRequest request);

  /** Describes the rule of the folder or group at {@code path}. Only a folder counts clutter. */
  RuleSummary summarizeFolder(String path);

  RuleSummary summarizeSearch(String rule);

  /** Returns the entries of the directory at {@code path} by name, from {@code offset}, lazily. */
  Iterator<Entry> iterate(String path, int offset);

  /** Returns a page of the records that have open conflicts, ordered by ID and field. */
  Page<Conflict> listConflicts(int limit, @Nullable String cursor);

  /**
   * Returns a page of the annotations that no entry shows, ordered by ID.
   *
   * @param folderPath null for all; otherwise only the entries that are linked into this folder
   */
  Page<MissingEntry> listMissing(@Nullable String folderPath, int limit, @Nullable String cursor);

  /** Returns a page of the deleted virtual folders, the last deleted first. */
  Page<DeletedFolder> listDeletedFolders(int limit, @Nullable String cursor);

  /** Returns the other members and the values of the component of {@code id}. */
  ComponentDetails describeComponent(Id id);
}
