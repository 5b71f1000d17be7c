package hometree.tree;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.tree.identity.ContentBinding;
import java.time.YearMonth;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The tree of one snapshot, or the part of it that one client may see. Immutable and thread-safe.
 *
 * <p>Paths are separated by {@code /} and match ignoring case and Unicode form. Methods throw
 * {@link hometree.model.HometreeException} with {@code INVALID_PATH}, {@code NOT_FOUND}, {@code
 * NOT_A_DIRECTORY}, {@code INVALID_RULE} or {@code CURSOR_EXPIRED}.
 */
public interface TreeReader {
  /**
   * The file {@code id}, whose annotation {@code revision} has the value of {@code shownRevision}.
   */
  record OmittedCopy(Id id, Id revision, Id shownRevision) {}

  ReplicaSnapshot getSnapshot();

  /** Returns the entry at {@code path}, or null if there is none. */
  @Nullable Entry find(String path);

  /** Returns the entry at {@code path}. */
  Entry resolve(String path);

  /** Returns the entry whose {@link Entry#id}, or an alias of it, is {@code id}, with its path. */
  Entry resolveId(String id);

  EntryDetails stat(String path);

  EntryDetails statById(String id);

  /**
   * Returns the details of a listed entry without computing its path, or null if it has no record.
   */
  @Nullable EntryDetails findDetails(Entry entry);

  /** As {@link #findDetails(Entry)}, but in the snapshot of {@code cursor} unless that is null. */
  @Nullable EntryDetails findDetails(Entry entry, @Nullable String cursor);

  /** Returns a page of the directory at {@code path}. Virtual subfolders precede other entries. */
  Page<Entry> list(String path, PageRequest request);

  /** Returns a page of the entries that match {@code rule}, each with its path. */
  Page<Entry> search(String rule, PageRequest request);

  /**
   * Counts the entries of {@link #list}, except directories, by the month in which they were taken.
   */
  NavigableMap<YearMonth, Integer> countListedMonths(String path);

  /** As {@link #countListedMonths}, for {@link #search}. */
  NavigableMap<YearMonth, Integer> countMatchingMonths(String rule);

  /** Describes the rule of the folder or group at {@code path}. Only a folder counts clutter. */
  RuleSummary summarizeFolder(String path);

  RuleSummary summarizeSearch(String rule);

  /** Returns the number of entries of the directory at {@code path}. */
  int countEntries(String path);

  /** Returns the entries of the directory at {@code path} by name, from {@code offset}, lazily. */
  Iterator<Entry> iterate(String path, int offset);

  /** Returns the rows from which a phone of this reader's client computes its listings. */
  RecordSource getRecordSource();

  /** Throws unless this reader's client may annotate or link the entry {@code id}. */
  void authorizeEdit(Id id);

  /** Returns whether this reader lacks the file {@code id} only because a rule lists its copy. */
  boolean isOmittedCopy(Id id);

  /**
   * Returns the {@linkplain #isOmittedCopy omitted copies} of {@code id} with its value of {@code
   * field}.
   */
  List<OmittedCopy> listOmittedCopies(Id id, String field);

  /**
   * Returns the current content of those of the entries {@code ids} that share their annotations
   * and that this reader's client would lose if that content changed.
   */
  List<ContentBinding> listBindings(List<Id> ids);

  /**
   * Returns a text that changes with the rules of this reader's folders and, if {@code id} is a
   * directory, with every change or hiding of an entry below it. It is not for the client.
   */
  String describeGrantInputs(Id id);

  /**
   * Throws unless this reader's client may change the links of the folder at {@code folderPath}.
   */
  void authorizeLinks(String folderPath);

  /** As {@link #authorizeLinks}, for the deleted folder {@code id}. */
  void authorizeDeletedFolder(Id id);
}
