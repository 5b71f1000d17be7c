package hometree.backup;

import hometree.managed.FileChange;
import hometree.managed.ManagedDirectory;
import hometree.managed.StagedFile;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ReservedNames;
import hometree.tree.column.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one backup, kept in agreement with its {@link Catalog}. The best copy of each listed
 * file is below {@code current}, and all others are below {@code versions}. Reads are thread-safe,
 * and one thread writes.
 */
final class CopyStore {
  /** The verified bytes of {@code copy}, which are not yet in the backup. */
  record Arrival(Copy copy, StagedFile file) {}

  private static final int DELETIONS_PER_STEP = 512;
  private static final int MAX_DISPLACED_COUNT = 10_000;

  final Catalog catalog;
  private final ManagedDirectory directory;
  private final BackupLayout layout;

  /**
   * The files whose path below {@code current} was taken; bounded by {@link #MAX_DISPLACED_COUNT}.
   */
  private final Set<Id> displacedFiles = new HashSet<>();

  CopyStore(ManagedDirectory directory, Backup backup, Replica replica) {
    this.directory = directory;
    directory.createPrivateDirectory(VolumePath.ROOT.resolve(ReservedNames.BACKUPS));
    BackupLayout existing = BackupLayout.find(directory, backup, replica.getSnapshot());
    layout = existing != null ? existing : BackupLayout.of(backup);
    catalog = new Catalog(directory, layout.getCatalogPath(), replica.getStore(), backup.volume());
    if (existing == null) {
      // Any copies that the index has were deleted, or were on a disk that has been replaced.
      catalog.index.forEachPage(
          page -> catalog.saveHistories(page.stream().map(CopyStore::markDamaged).toList()));
    }
    repeatPromotions(catalog.listLastSavedFiles());
  }

  ManagedDirectory getDirectory() {
    return directory;
  }

  /**
   * Opens {@code copy} as a file with {@code permissions}, or returns null if its file is missing
   * or unreadable.
   */
  @Nullable CopyReader openCopy(Copy copy, int permissions, Runnable onDamage) {
    // The file may move between two attempts.
    VolumePath versionPath = layout.getVersionPath(copy);
    for (VolumePath path :
        copy.currentPath().isEmpty()
            ? List.of(versionPath)
            : List.of(versionPath, layout.getCurrentPath(copy), versionPath)) {
      try {
        return new CopyReader(directory.openFile(path), copy, permissions, onDamage);
      } catch (HometreeException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND && e.getCode() != ErrorCode.STORAGE_FAILURE) {
          throw e;
        }
      }
    }
    return null;
  }

  /** {@code finishStep} runs before each block. */
  boolean isIntact(Copy copy, Runnable finishStep) {
    try (CopyReader reader = openCopy(copy, copy.permissions(), () -> {})) {
      return reader != null && reader.verifyBlocks(Integer.MAX_VALUE, finishStep);
    }
  }

  /**
   * Durably replaces the histories of some files, and moves, adds and deletes their copies to
   * match. Returns the histories as saved: an arrival that cannot be stored is left out.
   *
   * @param arrivals by file; each replaces any damaged copy of its version
   */
  List<FileHistory> saveHistories(
      Collection<FileHistory> changed,
      Map<Id, Arrival> arrivals,
      Consumer<HometreeException> onRefusal) {
    if (changed.isEmpty()) {
      return List.of();
    }
    Update update = new Update();
    changed.forEach(history -> update.histories.put(history.file(), history));
    update.deleteDroppedCopies(arrivals);
    update.vacateCurrentPaths(arrivals);
    update.addArrivals(arrivals, onRefusal);
    List<FileChange> promotions = update.claimCurrentPaths();
    List<FileHistory> saved = List.copyOf(update.histories.values());
    // After a failure the copy is read at its version path.
    catalog.saveHistories(
        saved,
        () -> {
          var _ = directory.applyChanges(promotions);
        });
    update.deleteEmptyDirectories();
    return saved;
  }

  /** Returns whether a crash or a failure has kept {@code copy} from moving to its current path. */
  boolean isUnpromoted(Copy copy) {
    try {
      return !copy.currentPath().isEmpty()
          && directory.readAttributes(layout.getVersionPath(copy)) != null;
    } catch (HometreeException e) {
      return false; // A scrub reports an unreadable copy.
    }
  }

  /** Moves the copies of {@code files} that {@link #isUnpromoted} accepts. */
  void repeatPromotions(Collection<Id> files) {
    Update update = new Update();
    var _ =
        directory.applyChanges(
            files.stream()
                .<FileHistory>flatMap(file -> Stream.ofNullable(catalog.index.findHistory(file)))
                .flatMap(history -> history.copies().stream())
                .filter(this::isUnpromoted)
                .map(update::createPromotion)
                .toList());
    update.deleteEmptyDirectories();
  }

  /** Moves the copies whose paths were taken, as in a swap of two names, if those are free now. */
  void moveDisplacedCopies() {
    List<FileHistory> histories =
        displacedFiles.stream()
            .<FileHistory>flatMap(file -> Stream.ofNullable(catalog.index.findHistory(file)))
            .filter(history -> !catalog.index.isPathTaken(getExpectedPath(history)))
            .toList();
    histories.forEach(history -> displacedFiles.remove(history.file()));
    var _ = saveHistories(histories, Map.of(), _ -> {});
  }

  /** Deletes the catalog and then every copy, so that a crash leaves no listed copy absent. */
  void deleteAll(Runnable finishStep) {
    catalog.index.clear();
    deleteTree(layout.getCatalogPath(), finishStep);
    deleteTree(layout.root(), finishStep);
  }

  private void deleteTree(VolumePath path, Runnable finishStep) {
    List<VolumePath> subdirectories = new ArrayList<>();
    List<FileChange> deletions = new ArrayList<>();
    directory.listDirectory(
        path,
        (name, attributes) -> {
          if (attributes.isDirectory()) {
            subdirectories.add(path.resolve(name));
          } else {
            deletions.add(new FileChange.Delete(path.resolve(name)));
          }
        });
    subdirectories.forEach(subdirectory -> deleteTree(subdirectory, finishStep));
    deletions.add(new FileChange.Delete(path));
    deletions.stream()
        .gather(Gatherers.windowFixed(DELETIONS_PER_STEP))
        .forEach(step -> {
          requireSuccess(directory.applyChanges(step));
          finishStep.run();
        });
  }

  private static FileHistory markDamaged(FileHistory history) {
    return history.withCopies(
        history.copies().stream().map(copy -> copy.withDamage(true)).toList());
  }

  private static void requireSuccess(List<FileChange.Failure> failures) {
    if (!failures.isEmpty()) {
      throw failures.getFirst().cause();
    }
  }

  /** Returns the {@link Copy#currentPath} that the best copy of {@code history} should have. */
  private static String getExpectedPath(FileHistory history) {
    return history
        .streamOpenSpans()
        .findFirst()
        .map(span -> BackupLayout.toCurrentPath(span.path()))
        .orElse("");
  }

  /**
   * One call of {@link #saveHistories}. Files leave {@code current} before the catalog says so and
   * return to it afterwards, so the catalog finds every copy at each instant.
   */
  private final class Update {
    final Map<Id, FileHistory> histories = new LinkedHashMap<>();
    private final Set<String> freedPaths = new HashSet<>();
    private final Set<String> claimedPaths = new HashSet<>();
    private final Set<VolumePath> vacatedPaths = new HashSet<>();

    void deleteDroppedCopies(Map<Id, Arrival> arrivals) {
      List<FileChange> deletions = new ArrayList<>();
      Set<VolumePath> damagedPaths = new HashSet<>();
      for (FileHistory history : List.copyOf(histories.values())) {
        FileHistory stored = catalog.index.findHistory(history.file());
        Arrival arrival = arrivals.get(history.file());
        for (Copy copy : stored == null ? List.<Copy>of() : stored.copies()) {
          boolean isReplaced = arrival != null && arrival.copy().version().equals(copy.version());
          if (isReplaced || history.findCopy(copy.version()) == null) {
            List<VolumePath> paths = new ArrayList<>(List.of(layout.getVersionPath(copy)));
            if (!copy.currentPath().isEmpty()) {
              paths.add(layout.getCurrentPath(copy));
              freedPaths.add(Names.foldText(copy.currentPath()));
            }
            paths.forEach(path -> deletions.add(new FileChange.Delete(path)));
            damagedPaths.addAll(copy.isDamaged() ? paths : List.of());
          }
          if (isReplaced) {
            putCopy(history.file(), copy.withCurrentPath("").withDamage(true));
          }
        }
      }
      // A file with a damaged inode cannot be deleted either.
      requireSuccess(
          directory.applyChanges(deletions).stream()
              .filter(failure -> !damagedPaths.contains(failure.change().path()))
              .toList());
      deletions.forEach(deletion -> vacatedPaths.add(deletion.path()));
    }

    void vacateCurrentPaths(Map<Id, Arrival> arrivals) {
      Map<FileChange, Runnable> completions = new LinkedHashMap<>();
      for (FileHistory history : histories.values()) {
        for (Copy copy : history.copies()) {
          if (!copy.currentPath().isEmpty()
              && (arrivals.containsKey(history.file())
                  || !copy.equals(history.findNewestIntactCopy())
                  || !copy.currentPath().equals(getExpectedPath(history)))) {
            completions.put(
                new FileChange.Move(layout.getCurrentPath(copy), layout.getVersionPath(copy), null),
                () -> {
                  putCopy(history.file(), copy.withCurrentPath(""));
                  freedPaths.add(Names.foldText(copy.currentPath()));
                  vacatedPaths.add(layout.getCurrentPath(copy));
                });
          }
        }
      }
      for (FileChange.Failure failure : directory.applyChanges(List.copyOf(completions.keySet()))) {
        // These two mean that an interrupted update has moved the file, or has not brought it here.
        ErrorCode code = failure.cause().getCode();
        if (code != ErrorCode.NOT_FOUND && code != ErrorCode.ALREADY_EXISTS) {
          completions.remove(failure.change());
        }
      }
      completions.values().forEach(Runnable::run);
    }

    void addArrivals(Map<Id, Arrival> arrivals, Consumer<HometreeException> onRefusal) {
      Map<FileChange, Id> files = new LinkedHashMap<>();
      Map<Id, Copy> copies = new HashMap<>();
      arrivals.forEach((file, arrival) -> {
        String path = getExpectedPath(getHistory(file));
        Copy copy = arrival.copy().withCurrentPath(tryClaimPath(path) ? path : "");
        copies.put(file, copy);
        files.put(createPut(arrival.file(), copy), file);
      });
      Map<FileChange, Id> retries = new LinkedHashMap<>();
      for (FileChange.Failure failure : directory.applyChanges(List.copyOf(files.keySet()))) {
        Id file = Objects.requireNonNull(files.remove(failure.change()));
        Copy copy = Objects.requireNonNull(copies.get(file));
        StagedFile staged = ((FileChange.Put) failure.change()).file();
        if (failure.cause().getCode() == ErrorCode.ALREADY_EXISTS && isIntact(copy, () -> {})) {
          // A crash has kept an earlier copy of these bytes from the catalog.
          files.put(failure.change(), file);
        } else {
          copies.put(file, copy.withCurrentPath(""));
          claimedPaths.remove(Names.foldText(copy.currentPath()));
          retries.put(
              new FileChange.Put(staged, layout.getVersionPath(copy), layout.getUnlistedPath(copy)),
              file);
        }
      }
      for (FileChange.Failure failure : directory.applyChanges(List.copyOf(retries.keySet()))) {
        retries.remove(failure.change());
        onRefusal.accept(failure.cause());
      }
      files.putAll(retries);
      files.values().forEach(file -> putCopy(file, Objects.requireNonNull(copies.get(file))));
    }

    /** Returns the moves that must follow the catalog's update. */
    List<FileChange> claimCurrentPaths() {
      List<FileChange> moves = new ArrayList<>();
      for (FileHistory history : List.copyOf(histories.values())) {
        Copy best = history.findNewestIntactCopy();
        String path = getExpectedPath(history);
        if (best == null || path.isEmpty() || !best.currentPath().isEmpty()) {
          continue;
        }
        if (tryClaimPath(path)) {
          Copy moved = best.withCurrentPath(path);
          putCopy(history.file(), moved);
          moves.add(createPromotion(moved));
        } else if (displacedFiles.size() < MAX_DISPLACED_COUNT) {
          displacedFiles.add(history.file());
        }
      }
      return moves;
    }

    FileChange createPromotion(Copy copy) {
      vacatedPaths.add(layout.getVersionPath(copy));
      return new FileChange.Move(
          layout.getVersionPath(copy), layout.getCurrentPath(copy), layout.getUnlistedPath(copy));
    }

    void deleteEmptyDirectories() {
      Set<VolumePath> directories = new HashSet<>();
      for (VolumePath path : vacatedPaths) {
        for (VolumePath parent = path.getParent();
            !parent.getParent().equals(layout.root()) && directories.add(parent);
            parent = parent.getParent()) {}
      }
      var _ =
          directory.applyChanges(
              directories.stream()
                  .sorted(Comparator.comparingInt(path -> -path.getNames().size()))
                  .filter(path -> {
                    var attributes = directory.readAttributes(path);
                    return attributes != null && attributes.isDirectory();
                  })
                  .map(FileChange.Delete::new)
                  .toList());
    }

    private FileChange createPut(StagedFile file, Copy copy) {
      return new FileChange.Put(
          file,
          copy.currentPath().isEmpty() ? layout.getVersionPath(copy) : layout.getCurrentPath(copy),
          null);
    }

    private boolean tryClaimPath(String path) {
      String folded = Names.foldText(path);
      return !path.isEmpty()
          && (freedPaths.contains(folded) || !catalog.index.isPathTaken(path))
          && claimedPaths.add(folded);
    }

    private FileHistory getHistory(Id file) {
      return Objects.requireNonNull(histories.get(file));
    }

    private void putCopy(Id file, Copy copy) {
      histories.put(file, getHistory(file).putCopy(copy));
    }
  }
}
