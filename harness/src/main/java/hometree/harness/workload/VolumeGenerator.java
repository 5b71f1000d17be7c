package hometree.harness.workload;

import static hometree.harness.workload.VolumeModel.SECONDS_PER_DAY;

import java.time.LocalDate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Fills a {@link VolumeModel}: first the initial files, then each round of churn. */
final class VolumeGenerator {
  private static final int MAX_DIRECTORY_SIZE = 100_000;
  private static final int FILES_PER_HUGE_DIRECTORY = 500_000;
  private static final int MAX_AGE_DAYS = 18 * 365;
  private static final int RECENT_DAYS = 12;
  private static final int SECONDS_BETWEEN_FILES = 20;
  private static final int MAX_PROJECT_DEPTH = 6;
  private static final int EDIT_PERCENT = 19;
  private static final int MOVE_PERCENT = 6;
  private static final int DELETE_PERCENT = 19;
  private static final List<FileKind> ALL_KINDS = List.of(FileKind.values());
  private static final List<FileKind> CAMERA_KINDS = List.of(FileKind.PHOTO, FileKind.VIDEO);

  private final VolumeModel model;
  private final VolumeSpec spec;
  private final SplittableRandom random;
  private final Map<String, Integer> groupDirectories = new HashMap<>();
  private final Map<String, Integer> nameUseCounts = new HashMap<>();
  private int projectDirectory = VolumeModel.ROOT;
  private int projectDepth;

  VolumeGenerator(VolumeModel model) {
    this.model = model;
    this.spec = model.getSpec();
    this.random = new SplittableRandom(spec.seed());
  }

  void addInitialFiles() {
    int hugeSize = Math.min(MAX_DIRECTORY_SIZE, spec.fileCount() / 10);
    int hugeCount = hugeSize == 0 ? 0 : Math.max(1, spec.fileCount() / FILES_PER_HUGE_DIRECTORY);
    for (int index = 0; index < hugeCount; index++) {
      int parent = findGroupDirectory(VolumeModel.ROOT, FileKind.PHOTO.rootName);
      addDirectory(parent, "Camera Uploads", FileKind.PHOTO, hugeSize, drawOldAgeDays());
    }
    addFilesInNewDirectories(spec.fileCount() - hugeCount * hugeSize, false);
  }

  /**
   * Makes exactly {@code changeCount} changes, each to a different file: 19% edits, 6% moves, 19%
   * deletions and creations for the rest. At most 90% of the existing files change.
   */
  void applyChurn(int changeCount) {
    switch (spec.churnKind()) {
      case MIXED -> changeFiles(changeCount);
      case DELETIONS -> deleteFiles(Math.min(changeCount, model.getFileCount() / 10 * 9));
      case DIRECTORY_RENAMES ->
          IntStream.range(1, model.getDirectoryCount())
              .limit(changeCount)
              .forEach(model::renameDirectory);
    }
  }

  private void deleteFiles(int fileCount) {
    for (int count = 0; count < fileCount; count++) {
      model.deleteFile(drawExistingFile(model.getFileIndexLimit()));
    }
  }

  private void changeFiles(int changeCount) {
    int existingLimit = model.getFileIndexLimit();
    int totalPercent = EDIT_PERCENT + MOVE_PERCENT + DELETE_PERCENT;
    int touchedCount =
        (int) Math.min((long) changeCount * totalPercent / 100, model.getFileCount() * 9L / 10);
    BitSet touched = new BitSet();
    for (int count = 0; count < touchedCount; count++) {
      int index = drawExistingFile(existingLimit);
      while (touched.get(index)) {
        index = drawExistingFile(existingLimit);
      }
      touched.set(index);
      changeFile(index, random.nextInt(totalPercent), existingLimit);
    }
    int creationCount = changeCount - touchedCount;
    int scatteredCount = model.getFileCount() == 0 ? 0 : creationCount / 10;
    for (int count = 0; count < scatteredCount; count++) {
      int neighbour = drawExistingFile(model.getFileIndexLimit());
      model.addFile(
          model.getFileDirectory(neighbour),
          model.getFileKind(neighbour),
          random.nextInt(RECENT_DAYS * SECONDS_PER_DAY));
    }
    addFilesInNewDirectories(creationCount - scatteredCount, true);
  }

  private void changeFile(int index, int draw, int existingLimit) {
    if (draw < DELETE_PERCENT) {
      model.deleteFile(index);
      return;
    }
    int target = model.getFileDirectory(drawExistingFile(existingLimit));
    if (draw < DELETE_PERCENT + MOVE_PERCENT && target != model.getFileDirectory(index)) {
      model.moveFile(index, target);
    } else {
      model.editFile(index);
    }
  }

  private int drawExistingFile(int indexLimit) {
    while (true) {
      int index = random.nextInt(indexLimit);
      if (model.containsFile(index)) {
        return index;
      }
    }
  }

  private void addFilesInNewDirectories(int fileCount, boolean allRecent) {
    int remaining = fileCount;
    while (remaining > 0) {
      FileKind kind = drawKind();
      double size = kind.medianDirectorySize * StrictMath.exp(random.nextGaussian());
      int count = Math.clamp(Math.round(size), 1, remaining);
      boolean recent = allRecent || random.nextInt(100) < (kind == FileKind.DOCUMENT ? 8 : 1);
      int ageDays = recent ? 1 + random.nextInt(RECENT_DAYS) : drawOldAgeDays();
      LocalDate date = LocalDate.ofEpochDay(spec.nowSeconds() / SECONDS_PER_DAY - ageDays);
      int parent = chooseParent(kind, date);
      int directory =
          addDirectory(
              parent, FileNames.createDirectoryName(kind, date, random), kind, count, ageDays);
      if (kind == FileKind.CODE && random.nextBoolean()) {
        projectDirectory = directory;
        projectDepth++;
      }
      remaining -= count;
    }
  }

  private int chooseParent(FileKind kind, LocalDate date) {
    int root = findGroupDirectory(VolumeModel.ROOT, kind.rootName);
    return switch (kind) {
      case PHOTO, VIDEO, DOCUMENT -> findGroupDirectory(root, Integer.toString(date.getYear()));
      case AUDIO -> findGroupDirectory(root, FileNames.createArtistName(random));
      case CODE -> {
        if (projectDirectory == VolumeModel.ROOT || projectDepth >= MAX_PROJECT_DEPTH) {
          projectDirectory = addDirectory(root, FileNames.createProjectName(random), kind, 0, 0);
          projectDepth = 0;
        }
        yield projectDirectory;
      }
    };
  }

  private int findGroupDirectory(int parent, String name) {
    return groupDirectories.computeIfAbsent(
        parent + "/" + name, _ -> model.addDirectory(parent, name, 0));
  }

  private int addDirectory(int parent, String name, FileKind kind, int fileCount, int ageDays) {
    int useCount = nameUseCounts.merge(parent + "/" + name, 1, Integer::sum);
    int directory =
        model.addDirectory(parent, useCount == 1 ? name : name + " " + useCount, fileCount);
    int ageSeconds = ageDays * SECONDS_PER_DAY;
    for (int position = 0; position < fileCount; position++) {
      // Times increase strictly, which keeps names that contain the time distinct.
      ageSeconds -= 1 + random.nextInt(SECONDS_BETWEEN_FILES);
      model.addFile(directory, kind, ageSeconds);
    }
    return directory;
  }

  private int drawOldAgeDays() {
    return random.nextInt(30, MAX_AGE_DAYS);
  }

  private FileKind drawKind() {
    List<FileKind> kinds = spec.cameraOnly() ? CAMERA_KINDS : ALL_KINDS;
    int draw = random.nextInt(kinds.stream().mapToInt(kind -> kind.directoryWeight).sum());
    for (FileKind kind : kinds) {
      draw -= kind.directoryWeight;
      if (draw < 0) {
        return kind;
      }
    }
    throw new AssertionError("the draw exceeds the sum of the weights");
  }
}
