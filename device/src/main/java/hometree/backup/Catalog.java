package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.managed.FileChange;
import hometree.managed.ManagedDirectory;
import hometree.managed.StagedFile;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Sha256;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.store.KeyValueStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link FileHistory} of each file of one backup. It is a sequence of immutable segment files
 * on the managed volume, each with the new histories of some files and the settings. Confined to
 * one thread, except for the reads of {@link #index}. After a failed write it must be opened again.
 */
final class Catalog {
  private static final int FORMAT_VERSION = 2;
  private static final int MIN_COMPACTED_SEGMENTS = 256;
  private static final int HISTORIES_PER_ALLOWED_SEGMENT = 100;
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9]{12}-[0-9a-f]{8}");
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

  final CatalogIndex index;
  final CatalogState state = new CatalogState();
  private final ManagedDirectory directory;
  private final VolumePath path;
  private final TreeSet<String> segmentNames = new TreeSet<>();
  private long nextNumber;

  /** Whether a segment that the index lacks was damaged or missing. */
  private boolean isDamaged;

  /** The next attempt then waits for the end of a scrub, or for a start. */
  private boolean hasCompactionFailed;

  /** Opens the catalog in {@code path}, and brings its index in {@code store} up to date. */
  Catalog(ManagedDirectory directory, VolumePath path, KeyValueStore store, Id volume) {
    this.directory = directory;
    this.path = path;
    index =
        new CatalogIndex(
            store,
            HexFormat.of()
                .formatHex(
                    Sha256.computeDigest((volume + "/" + path).getBytes(StandardCharsets.UTF_8)),
                    0,
                    6));
    directory.listNames(
        path,
        name -> {
          if (SEGMENT_NAME.matcher(name.toString()).matches()) {
            segmentNames.add(name.toString());
          }
        });
    nextNumber = segmentNames.isEmpty() ? 0 : parseNumber(segmentNames.getLast()) + 1;
    String appliedName = index.loadState(new CatalogState());
    if (appliedName != null && segmentNames.isEmpty()) {
      // The directory was deleted, perhaps with the copies, which a scrub finds out.
      var _ = index.loadState(state);
      state.scrubbedMillis = 1;
      state.scrubPosition = Id.NONE;
      compactSegments();
    } else if (appliedName != null && segmentNames.contains(appliedName)) {
      var _ = index.loadState(state);
      segmentNames.tailSet(appliedName, false).forEach(this::replaySegment);
    } else {
      index.clear();
      segmentNames.forEach(this::replaySegment);
    }
  }

  /**
   * Durably saves {@code histories}, one per file, and the settings. One without spans is removed.
   */
  void saveHistories(List<FileHistory> histories) {
    saveHistories(histories, () -> {});
  }

  /**
   * Until {@code onSaved} has returned, {@link #listLastSavedFiles} has these {@code histories}.
   */
  void saveHistories(List<FileHistory> histories, Runnable onSaved) {
    appendSegment(histories);
    onSaved.run();
    if (!hasCompactionFailed
        && segmentNames.size()
            > MIN_COMPACTED_SEGMENTS + state.historyCount / HISTORIES_PER_ALLOWED_SEGMENT) {
      compactSegments();
    }
  }

  /** Saves the settings without a write to the volume, which a later segment makes up for. */
  void saveStateInIndex() {
    saveInIndex(List.of());
  }

  /** Makes {@code histories} last on this host, even if the volume takes no more writes. */
  void saveInIndex(List<FileHistory> histories) {
    if (!isEmpty()) {
      index.applySegment(segmentNames.getLast(), histories, state);
    }
  }

  /** Returns whether the last segment has left the disk while the volume is attached. */
  boolean isDeleted() {
    try {
      return !isEmpty() && directory.readAttributes(resolveSegment(segmentNames.getLast())) == null;
    } catch (HometreeException e) {
      return false; // An absent or failing disk may still have the copies.
    }
  }

  /** Returns the files of the last segment, or none if it is unreadable. */
  List<Id> listLastSavedFiles() {
    try {
      return isEmpty()
          ? List.of()
          : decodeSegment(readSegment(segmentNames.getLast()), new CatalogState()).stream()
              .map(FileHistory::file)
              .toList();
    } catch (HometreeException e) {
      LOG.debug("cannot read the last segment of {}", path, e);
      return List.of();
    }
  }

  boolean isEmpty() {
    return segmentNames.isEmpty();
  }

  /**
   * Writes the whole index as new segments, which also replaces any that are damaged. If the disk
   * refuses one, the earlier segments stay instead.
   */
  void compactSegments() {
    List<String> oldNames = List.copyOf(segmentNames);
    long firstNumber = nextNumber;
    try {
      index.forEachPage(this::appendSegment);
      appendSegment(List.of());
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.STORAGE_FAILURE || oldNames.isEmpty()) {
        throw e;
      }
      List<String> newNames = List.copyOf(segmentNames.tailSet(oldNames.getLast(), false));
      newNames.forEach(segmentNames::remove);
      saveStateInIndex();
      if (!deleteSegments(newNames)) {
        throw e;
      }
      nextNumber = firstNumber;
      hasCompactionFailed = true;
      LOG.warn("{} is not compacted: {}", path, e.getMessage());
      return;
    }
    oldNames.forEach(segmentNames::remove);
    var _ = deleteSegments(oldNames);
  }

  private boolean deleteSegments(List<String> names) {
    return directory
        .applyChanges(
            names.stream().map(name -> new FileChange.Delete(resolveSegment(name))).toList())
        .isEmpty();
  }

  private void appendSegment(List<FileHistory> histories) {
    // The random part tells a segment from one with its number on a drive that was rolled back.
    String name =
        String.format(
            Locale.ROOT, "%012d-%08x", nextNumber++, ThreadLocalRandom.current().nextInt());
    ByteWriter writer = state.encodeSettings(new ByteWriter().writeVarint(FORMAT_VERSION));
    state.encodeCoverage(writer.writeList(histories, FileHistory::encode));
    try (StagedFile file = directory.stageFile()) {
      file.write(ByteBuffer.wrap(writer.toChecksummedArray()));
      var _ = file.finish(System.currentTimeMillis());
      directory.applyChange(new FileChange.Put(file, resolveSegment(name), null));
    }
    segmentNames.add(name);
    index.applySegment(name, histories, state);
  }

  private static long parseNumber(String segmentName) {
    return Long.parseLong(segmentName, 0, 12, 10);
  }

  private void replaySegment(String name) {
    String previousName = segmentNames.lower(name);
    isDamaged |= previousName != null && parseNumber(name) > parseNumber(previousName) + 1;
    ByteReader reader;
    try {
      reader = readSegment(name);
    } catch (MalformedDataException e) {
      LOG.warn(
          "{} is damaged; its copies stay on the disk, but are not listed", resolveSegment(name));
      isDamaged = true;
      state.recordDamage(System.currentTimeMillis());
      return;
    }
    List<FileHistory> histories = decodeSegment(reader, state);
    if (isDamaged) {
      state.recordDamage(System.currentTimeMillis());
    }
    index.applySegment(name, histories, state);
  }

  private ByteReader readSegment(String name) {
    try (InputStream input = Channels.newInputStream(directory.openFile(resolveSegment(name)))) {
      return ByteReader.ofChecksummed(input.readAllBytes());
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "cannot read %s: %s".formatted(resolveSegment(name), e.getMessage()),
          e);
    }
  }

  private List<FileHistory> decodeSegment(ByteReader reader, CatalogState outputState) {
    if (reader.readVarint() > FORMAT_VERSION) {
      throw new HometreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "a newer hometree wrote " + path + "; upgrade this device");
    }
    outputState.decodeSettings(reader);
    List<FileHistory> histories = reader.readList(FileHistory::decode);
    outputState.decodeCoverage(reader);
    return histories;
  }

  private VolumePath resolveSegment(String name) {
    return path.resolve(FileName.of(name));
  }
}
