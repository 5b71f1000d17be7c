package hometree.tree;

import hometree.model.Id;
import hometree.tree.clutter.ClutterPattern;
import hometree.tree.identity.ContentBinding;
import hometree.tree.identity.Detachment;
import hometree.tree.identity.Side;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes people's changes. Thread-safe. Each method returns once its changes are durable and
 * visible, and writes nothing if it throws {@link hometree.model.HometreeException}.
 */
public interface TreeEditor {
  int MAX_EDITS = 10_000;

  /** Applies {@code edits} in order; a failed base revision check is {@code EDIT_CONFLICT}. */
  void applyEdits(List<Edit> edits);

  /**
   * Runs {@code edit}, which calls one method of its argument, unless {@code delivery} has been
   * applied before. An annotation that was changed since its base becomes a conflict.
   *
   * @return false if it was applied before
   */
  boolean deliverEdit(Delivery delivery, Consumer<TreeEditor> edit);

  /** Returns the lowest folder that {@code delivery} has created, which may be deleted, or null. */
  @Nullable Id findCreatedFolder(DeliveryId delivery);

  /**
   * Runs {@code edit}, which calls one method of its first argument. Its second argument returns
   * the path that names a virtual folder in that call, whatever is moved concurrently, or throws
   * {@code NOT_FOUND}.
   */
  <T> T editWithFolderPaths(BiFunction<TreeEditor, Function<Id, String>, T> edit);

  /** Returns an editor whose annotations of the files of {@code bindings} are bound to them. */
  TreeEditor withBindings(List<ContentBinding> bindings);

  /**
   * Creates the folder at {@code path} and any missing ancestors, or replaces its definition.
   *
   * @param rule empty for a folder that holds only links and folders
   * @param groupBy of {@code year}, {@code month}, {@code day}, {@code kind}, {@code device},
   *     {@code ext}, outermost first
   * @return the folder's ID
   */
  Id putFolder(String path, String rule, List<String> groupBy);

  /** Like {@link #putFolder}, but an existing folder is {@code ALREADY_EXISTS}. */
  Id createFolder(String path, String rule, List<String> groupBy);

  /** Applies all of {@code edit} to an existing folder, or nothing, and returns the folder's ID. */
  Id editFolder(String path, FolderEdit edit);

  /** Moves or renames a folder so that its path becomes {@code newPath}. */
  default void moveFolder(String path, String newPath) {
    editFolder(path, new FolderEdit(null, null, newPath, Map.of()));
  }

  /** Deletes a folder with its subfolders, and returns its ID. No file is affected. */
  Id deleteFolder(String path);

  /** Brings back a deleted folder with its rule, links and subfolders. */
  void restoreFolder(Id id);

  /** Adds {@code pattern} to the household's if {@code isEnabled}, or else removes it. */
  void setClutterPattern(ClutterPattern pattern, boolean isEnabled);

  /** Shows the disk entries {@code ids} in the folder at {@code folderPath}. */
  void addLinks(String folderPath, List<Id> ids);

  /** Writes a link whose author had not seen the deletion of {@code folder}, which so survives. */
  void addLinkToDeletedFolder(Id folder, Id id);

  /** Writes a link into the deleted {@code folder}, which shows it once it is restored. */
  void addInertLink(Id folder, Id id);

  /** Removes the links of {@code ids}, which may be missing entries. */
  void removeLinks(String folderPath, List<Id> ids);

  /** Removes a link from the deleted {@code folder}, so that it does not return with the folder. */
  void removeLinkFromDeletedFolder(Id folder, Id id);

  /**
   * Supersedes the leaves {@code keep} and {@code discard} of one conflict with the value of {@code
   * keep}. Other leaves stay open. A revision that is no longer a leaf is {@code EDIT_CONFLICT}.
   */
  void resolveConflict(Id keep, List<Id> discard);

  /**
   * Gives the annotations of a {@link MissingEntry} to the disk entry {@code target}.
   *
   * @param target null for the entry at {@link MissingEntry#successorPath}
   */
  default void attachMissing(Id id, @Nullable Id target) {
    attachMissing(List.of(new MissingAttachment(id, target)));
  }

  /** Applies all {@code attachments} or none. Differing values become conflicts. */
  MissingAttachment.Result attachMissing(List<MissingAttachment> attachments);

  /** Removes the annotations of missing entries. Any other ID is {@code NOT_FOUND}. */
  void dismissMissing(List<Id> ids);

  /** Separates a disk entry from its component; see {@link Detachment#writeTo}. */
  void detachEntry(Id id, Map<String, Side> choices, @Nullable Side defaultSide);
}
