package hometree.scan.media;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.media.MediaSource;
import hometree.media.date.CaptureDate;
import hometree.media.date.CaptureDateReader;
import hometree.media.date.Evidence;
import hometree.media.date.Sidecars;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem.OpenDirectory;
import hometree.scan.disk.VolumeFileSystem.OpenFile;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.ChildLookup;
import hometree.scan.record.Records;
import hometree.tree.column.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the capture dates of some files on a worker thread, opening each directory once. */
final class CaptureDateJob {
  private static final Logger logger = LoggerFactory.getLogger(CaptureDateJob.class);

  private static final ChildLookup SIDECARS =
      ChildLookup.ofMatches((table, row) -> Sidecars.isSidecarName(readName(table, row)));

  private static final ChildLookup MEDIA_BY_SIDECAR =
      new ChildLookup((table, row, action) ->
          listSidecarNames(table, row).stream()
              .mapToInt(CaptureDateJob::hashSidecarStem)
              .distinct()
              .forEach(action));

  /**
   * A date, or null if the file has none; and the status that the file had after the read. {@code
   * sidecarSeconds} is the date that a sidecar holds for other files, and {@code correctedSeconds}
   * the embedded date that an XMP sidecar has replaced.
   */
  record Reading(
      FileStatus status, @Nullable CaptureDate date, long sidecarSeconds, long correctedSeconds) {}

  /** What was read for {@code revision} in {@code directory}; null if the read failed. */
  record Result(Revision revision, VolumePath directory, @Nullable Reading reading) {}

  /** A sidecar's date that no longer applies to {@code file}. */
  record Withdrawal(Id file, long takenSeconds) {}

  final List<Result> results = new ArrayList<>();

  /** The files that were not live in the job's snapshot, which may precede their commit. */
  final List<Id> skippedFiles = new ArrayList<>();

  /** The photos and videos that the sidecars among the job's files describe. */
  final List<Id> describedFiles = new ArrayList<>();

  final List<Withdrawal> withdrawals = new ArrayList<>();

  /** The states of the sidecars among the job's files. */
  final Map<Id, SidecarState> sidecars = new LinkedHashMap<>();

  /** Whether the worker has returned the job. Only the scanner's thread uses this. */
  boolean isFinished;

  private final DateContext context;
  private final ConcurrentMap<Id, Boolean> hasSidecarsByDirectory;

  /** Jobs share {@code hasSidecarsByDirectory}, so that only one of them lists each directory. */
  CaptureDateJob(DateContext context, ConcurrentMap<Id, Boolean> hasSidecarsByDirectory) {
    this.context = context;
    this.hasSidecarsByDirectory = hasSidecarsByDirectory;
  }

  /** Adds a result for each of {@code files} that is live, until the thread is interrupted. */
  void readFiles(List<Id> files) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Map<Id, List<Revision>> byDirectory = new LinkedHashMap<>();
    for (Id file : files) {
      Revision winner = Records.findLiveWinner(snapshot, file);
      if (winner == null) {
        skippedFiles.add(file);
      } else {
        byDirectory.computeIfAbsent(winner.body().parent(), _ -> new ArrayList<>()).add(winner);
      }
    }
    byDirectory.forEach((directory, revisions) -> {
      Map<String, List<Id>> filesBySidecar = collectDescribedFiles(snapshot, directory, revisions);
      int firstIndex = results.size();
      readDirectory(directory, revisions);
      collectSidecarStates(results.subList(firstIndex, results.size()), filesBySidecar);
    });
    collectWithdrawals(snapshot);
  }

  private Map<String, List<Id>> collectDescribedFiles(
      ReplicaSnapshot snapshot, Id directory, List<Revision> revisions) {
    Set<String> sidecarNames = new HashSet<>();
    revisions.forEach(revision -> sidecarNames.add(revision.body().decodeText()));
    sidecarNames.removeIf(name -> !Sidecars.isSidecarName(name));
    if (sidecarNames.isEmpty()) {
      return Map.of();
    }
    hasSidecarsByDirectory.put(directory, true);
    Map<String, List<Id>> filesBySidecar = findDescribedFiles(snapshot, directory, sidecarNames);
    filesBySidecar.values().forEach(describedFiles::addAll);
    return filesBySidecar;
  }

  /** Returns the photos and videos in {@code directory} for each of {@code sidecarNames}. */
  private static Map<String, List<Id>> findDescribedFiles(
      ReplicaSnapshot snapshot, Id directory, Collection<String> sidecarNames) {
    Map<String, List<Id>> filesBySidecar = new LinkedHashMap<>();
    sidecarNames.forEach(name -> filesBySidecar.put(name, new ArrayList<>()));
    IntStream hashes = sidecarNames.stream().mapToInt(CaptureDateJob::hashSidecarStem);
    for (int row : MEDIA_BY_SIDECAR.findCandidates(snapshot, directory, hashes).rows()) {
      for (String sidecarName : listSidecarNames(snapshot.getTable(), row)) {
        List<Id> files = filesBySidecar.get(sidecarName);
        if (files != null) {
          files.add(Records.getId(snapshot.getTable(), row));
        }
      }
    }
    return filesBySidecar;
  }

  private static Set<String> listSidecarNames(RecordTable table, int row) {
    String name = readName(table, row);
    return Kind.isMediaFile(name, table.getSize(row)) ? Sidecars.listNames(name) : Set.of();
  }

  /** Omits the extension, so that a photo's possible sidecars have few distinct hashes. */
  private static int hashSidecarStem(String name) {
    return name.substring(0, name.lastIndexOf('.')).hashCode();
  }

  private static String readName(RecordTable table, int row) {
    return new FileName(table.readData(row)).toString();
  }

  private void collectSidecarStates(
      List<Result> directoryResults, Map<String, List<Id>> filesBySidecar) {
    for (Result result : directoryResults) {
      Body body = result.revision().body();
      List<Id> files = filesBySidecar.get(body.decodeText());
      Reading reading = result.reading();
      if (files != null && reading != null) {
        sidecars.put(
            result.revision().key().subject(),
            new SidecarState(body.parent(), body.decodeText(), reading.sidecarSeconds(), files));
      }
    }
  }

  /** Compares {@link #sidecars} with the stored states, listing each former directory once. */
  private void collectWithdrawals(ReplicaSnapshot snapshot) {
    record Change(SidecarState previous, SidecarState next) {}
    Map<Id, List<Change>> byDirectory = new LinkedHashMap<>();
    sidecars.replaceAll((sidecar, observed) -> {
      byte[] stored =
          context.replica().getStore().get(SidecarState.getKey(context.volume(), sidecar));
      SidecarState previous = stored == null ? observed : SidecarState.decodeState(stored);
      SidecarState next =
          previous.carryFiles(observed, file -> isDeletedBeside(snapshot, file, previous));
      if (!previous.equals(next)) {
        byDirectory
            .computeIfAbsent(previous.directory(), _ -> new ArrayList<>())
            .add(new Change(previous, next));
      }
      return previous.selectStoredState(next);
    });
    byDirectory.forEach((directory, changes) -> {
      List<String> names = changes.stream().map(change -> change.previous().name()).toList();
      Map<String, List<Id>> filesBySidecar = findDescribedFiles(snapshot, directory, names);
      for (Change change : changes) {
        // A file may have been renamed together with its sidecar.
        Set<Id> files = new LinkedHashSet<>(change.next().describedFiles());
        files.addAll(filesBySidecar.getOrDefault(change.previous().name(), List.of()));
        for (Id file : files) {
          if (change.previous().withdrawsDate(change.next(), file)) {
            withdrawals.add(new Withdrawal(file, change.previous().takenSeconds()));
          }
        }
      }
    });
  }

  /** Returns whether {@code file} was deleted at a path that {@code sidecar} describes. */
  private static boolean isDeletedBeside(ReplicaSnapshot snapshot, Id file, SidecarState sidecar) {
    Revision winner = Records.findWinner(snapshot, file);
    return winner != null
        && winner.body().deleted()
        && winner.body().parent().equals(sidecar.directory())
        && Sidecars.listNames(winner.body().decodeText()).contains(sidecar.name());
  }

  private void readDirectory(Id id, List<Revision> revisions) {
    VolumePath path = context.findPath(id);
    if (path == null || Thread.currentThread().isInterrupted()) {
      return;
    }
    boolean mayHaveSidecars = hasSidecarsByDirectory.computeIfAbsent(id, this::containsSidecar);
    CaptureDateReader reader =
        new CaptureDateReader(
            context.getSnapshot().getHousehold().timeZone(),
            mayHaveSidecars ? name -> readSidecar(path.resolve(FileName.of(name))) : null);
    try (OpenDirectory directory = context.fileSystem().openDirectory(path)) {
      for (Revision revision : revisions) {
        context.replica().getCommitPacer().awaitSlowWrites();
        results.add(new Result(revision, path, readFile(reader, directory, revision.body())));
      }
    } catch (IOException e) {
      logger.debug("cannot read the capture dates in {}", path, e);
      revisions.forEach(revision -> results.add(new Result(revision, path, null)));
    }
  }

  /** A sidecar that is recorded in {@code directory} later requests its files' dates again. */
  private boolean containsSidecar(Id directory) {
    return !SIDECARS.listMatches(context.getSnapshot(), directory).isEmpty();
  }

  private @Nullable Reading readFile(CaptureDateReader reader, OpenDirectory directory, Body body) {
    FileName name = new FileName(body.data());
    try {
      FileStatus status = name.isValid() ? directory.readStatus(name) : null;
      if (status == null) {
        return null;
      }
      String text = name.toString();
      if (status.placeholder() || !CaptureDatePass.mayHoldDate(text, status.size())) {
        return new Reading(status, null, Body.NO_DATE, Body.NO_DATE);
      }
      try (OpenFile file = directory.openFile(name)) {
        MediaSource source = createSource(file, body.size());
        if (!Kind.isMediaFile(text, status.size())) {
          long seconds = toTakenSeconds(reader.readSidecarDate(text, source));
          return new Reading(file.readStatus(), null, seconds, Body.NO_DATE);
        }
        CaptureDate date = reader.readDate(text, body.modifiedMillis(), source);
        long correctedSeconds = readCorrectedSeconds(reader, source, date);
        return new Reading(file.readStatus(), date, Body.NO_DATE, correctedSeconds);
      }
    } catch (IOException e) {
      logger.debug("cannot read the capture date of {}", name, e);
      return null;
    }
  }

  static long toTakenSeconds(@Nullable CaptureDate date) {
    return date == null ? Body.NO_DATE : date.time().toEpochSecond(ZoneOffset.UTC);
  }

  private static long readCorrectedSeconds(
      CaptureDateReader reader, MediaSource source, @Nullable CaptureDate date) throws IOException {
    if (date == null || date.evidence() != Evidence.XMP_SIDECAR) {
      return Body.NO_DATE;
    }
    long embeddedSeconds = toTakenSeconds(reader.readEmbeddedDate(source));
    return embeddedSeconds == toTakenSeconds(date) ? Body.NO_DATE : embeddedSeconds;
  }

  private byte @Nullable [] readSidecar(VolumePath path) throws IOException {
    FileStatus status = context.fileSystem().tryReadStatus(path);
    if (status == null || status.type() != RecordType.FILE || status.placeholder()) {
      return null;
    }
    try (OpenFile file = context.fileSystem().openFile(path)) {
      return createSource(file, status.size()).readBytes(0, Sidecars.MAX_BYTES);
    }
  }

  private static MediaSource createSource(OpenFile file, long size) {
    return new MediaSource(
        size,
        (position, target, offset, length) ->
            file.readFully(ByteBuffer.wrap(target, offset, length), position));
  }
}
