package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.tree.column.Names;
import hometree.tree.name.TreePaths;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks the host of a backup for the entries at or below {@code path} at {@code millis}.
 *
 * @param path relative to the source, or empty; it matches in any letter case and Unicode form
 * @param millis {@link Long#MAX_VALUE} for the present
 * @param position the last file of the previous page, or {@link Id#NONE}
 */
record RestoreQuery(String backupId, String path, long millis, Id position) {
  /**
   * A page may be empty although {@code nextPosition} is not {@link Id#NONE}.
   *
   * @param isIncomplete whether the time precedes {@link CatalogState#completeSinceMillis}
   */
  record Result(List<RestoredFile> files, Id nextPosition, boolean isIncomplete) {
    byte[] encode() {
      return new ByteWriter()
          .writeList(files, RestoredFile::encode)
          .writeId(nextPosition)
          .writeBoolean(isIncomplete)
          .toByteArray();
    }

    static Result decode(byte[] bytes) {
      ByteReader reader = new ByteReader(bytes);
      return new Result(
          reader.readList(RestoredFile::decode), reader.readId(), reader.readBoolean());
    }
  }

  /** With paths of 4 KB, a page stays within the limit of a response. */
  private static final int MAX_PAGE_FILES = 500;

  private static final int MAX_SCANNED_FILES = 100_000;

  /** Returns the next entries of {@code catalog} whose histories {@code isVisible} accepts. */
  Result readPage(Catalog catalog, Predicate<FileHistory> isVisible) {
    CatalogIndex index = catalog.index;
    List<String> prefix = TreePaths.splitPath(path).stream().map(Names::foldText).toList();
    List<RestoredFile> files = new ArrayList<>();
    int scannedCount = 0;
    for (List<FileHistory> page = index.listAfter(position);
        !page.isEmpty();
        page = index.listAfter(page.getLast().file())) {
      for (FileHistory history : page) {
        for (Span span : history.spans()) {
          String rest =
              span.contains(millis)
                  ? removePrefix(span.path(), prefix, history.isDirectory())
                  : null;
          if (rest != null && isVisible.test(history)) {
            files.add(RestoredFile.describeSpan(history, span, rest));
          }
        }
        if (files.size() >= MAX_PAGE_FILES || ++scannedCount == MAX_SCANNED_FILES) {
          return new Result(files, history.file(), millis < catalog.state.completeSinceMillis);
        }
      }
    }
    return new Result(files, Id.NONE, millis < catalog.state.completeSinceMillis);
  }

  /** Returns the part of {@code spanPath} below {@code prefix}; the name if it is that file. */
  private static @Nullable String removePrefix(
      String spanPath, List<String> prefix, boolean isDirectory) {
    List<String> names = List.of(spanPath.split("/", -1));
    if (names.size() < prefix.size()
        || !names.subList(0, prefix.size()).stream().map(Names::foldText).toList().equals(prefix)) {
      return null;
    }
    return names.size() == prefix.size() && !isDirectory
        ? names.getLast()
        : String.join("/", names.subList(prefix.size(), names.size()));
  }

  byte[] encode() {
    return new ByteWriter()
        .writeString(backupId)
        .writeString(path)
        .writeSignedVarint(millis)
        .writeId(position)
        .toByteArray();
  }

  static RestoreQuery decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new RestoreQuery(
        reader.readString(), reader.readString(), reader.readSignedVarint(), reader.readId());
  }
}
