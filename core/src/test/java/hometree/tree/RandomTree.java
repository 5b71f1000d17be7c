package hometree.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.index.ImageStore;
import hometree.index.IndexCompaction;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.copies.Fingerprint;
import hometree.tree.service.TreeIndex;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A {@link RandomHousehold} and its views, for the tests of other modules. */
public final class RandomTree {
  private static final List<String> NAME_FORMATS =
      List.of(
          "IMG_%04d.JPG",
          "img_%d.mov",
          "IMG_%04d.MOV",
          "Screenshot of the year 2019 at %d.png",
          "\u00c9cole d'\u00e9t\u00e9 %d.pdf",
          "ecole dete 00%d.pdf",
          "Stra\u00dfe %d00000000000.txt",
          "\ud83d\ude00 %d",
          "\uff21\u03a3 %d.txt",
          "\ufeff%d");

  private final Random random;
  private final RandomHousehold household;
  private final List<Id> bulkFiles = new ArrayList<>();
  private TreeIndex index;

  public RandomTree(Random random, int fileCount) {
    this.random = random;
    household = new RandomHousehold(random, fileCount);
    index = createIndex(household.log::createSnapshot);
  }

  /** Moves the index to {@code store}, which later images then use. */
  public void moveIndex(ImageStore store) {
    household.log.moveIndex(store);
  }

  public TreeIndex getIndex() {
    return index;
  }

  /** Continues as a new process does, from the image in {@code store} and the later changes. */
  public void restart(ImageStore store) {
    household.log.restoreIndex(store);
    index = createIndex(household.log::createSnapshot);
  }

  /** Replaces the table with a compacted copy of {@code snapshot} and the later changes. */
  public void compactTable(ReplicaSnapshot snapshot) {
    IndexCompaction compaction = new IndexCompaction(snapshot);
    index.prepareIndex(compaction.copySnapshot(() -> {}), compaction.getMapping(), () -> {}).run();
    household.log.replaceTable(compaction);
  }

  /** Adds a folder at the root. */
  public void addFolder(String name, String rule) {
    household.log.create(0, BodyCodec.encodeFolder(Id.NONE, new Folder(name, rule, List.of())));
  }

  /** Changes the time zone, the reference date, a device or a volume. */
  public void changeHousehold() {
    household.applyRareChange();
  }

  public void applyRandomChanges(int count) {
    IntStream.range(0, count).forEach(_ -> household.applyRandomChange());
  }

  /** Adds files of one device, with names that test each part of the natural order. */
  public void addFiles(int count) {
    List<Id> directories = listEntities(RecordType.DIRECTORY);
    for (int number = 0; number < count; number++) {
      Id parent = directories.get(number / 100 % directories.size());
      bulkFiles.add(household.log.create(0, createFile(parent)));
    }
  }

  /**
   * As {@link #addFiles}, with sizes around 4 GiB, times around the midnights that follow {@code
   * startMillis}, and a few display names.
   */
  public void addBoundaryFiles(int count, long startMillis) {
    Id parent = listEntities(RecordType.DIRECTORY).getFirst();
    for (int number = 0; number < count; number++) {
      long size = (1L << 32) + random.nextLong(-3, 3) * (1L << random.nextInt(31));
      long millis =
          startMillis
              + random.nextInt(70) * 86_400_000L
              + random.nextLong(-2, 2) * (1L << random.nextInt(25));
      Id id = household.log.create(0, createFile(parent, createName(), size, millis));
      bulkFiles.add(id);
      if (number % 200 == 0) {
        household.log.put(1, new RecordKey(id, Fields.DISPLAY_NAME), Body.ofText(createName()));
      }
    }
  }

  /** Replaces, deletes or annotates files of {@link #addFiles}. */
  public void changeFiles(int count) {
    List<Id> directories = listEntities(RecordType.DIRECTORY);
    for (int number = 0; number < count; number++) {
      Id id = bulkFiles.get(random.nextInt(bulkFiles.size()));
      Body file = createFile(directories.get(random.nextInt(directories.size())));
      switch (random.nextInt(5)) {
        case 0 -> household.log.put(1, RecordKey.ofEntity(id), file.asDeleted());
        case 1 ->
            household.log.put(
                2,
                new RecordKey(id, Fields.NOTE),
                Body.ofText("a\n".repeat(1 + random.nextInt(900))));
        default -> household.log.put(random.nextInt(3), RecordKey.ofEntity(id), file);
      }
    }
  }

  /** Makes {@code pairCount} groups of two scattered files, among those of one size. */
  public void compareFiles(int pairCount) {
    List<Id> files = new ArrayList<>(bulkFiles);
    files.removeIf(id -> household.log.winners.get(RecordKey.ofEntity(id)).body().size() != 1);
    Collections.shuffle(files, random);
    byte[] digest = new byte[32];
    for (int index = 0; index < 2 * pairCount; index++) {
      if (index % 2 == 0) {
        random.nextBytes(digest);
      }
      Id id = files.get(index);
      household.log.put(
          0, new RecordKey(id, Fields.FINGERPRINT), Fingerprint.ofWholeFile(digest).encodeBody(id));
    }
  }

  /** Rates, tags or annotates any files, also those that have copies. */
  public void annotateFiles(int count) {
    List<Id> files = listEntities(RecordType.FILE);
    for (int number = 0; number < count; number++) {
      Id id = files.get(random.nextInt(Math.min(files.size(), 200)));
      Map.Entry<String, String> annotation =
          switch (random.nextInt(3)) {
            case 0 -> Map.entry(Fields.RATING, Integer.toString(random.nextInt(6)));
            case 1 -> Map.entry(Fields.TAG_PREFIX + "Red a", "");
            default -> Map.entry(Fields.NOTE, "Caf\u00e9 b");
          };
      household.log.put(
          random.nextInt(3),
          new RecordKey(id, annotation.getKey()),
          Body.ofText(annotation.getValue()));
    }
  }

  /** {@code folderIds} is empty for the whole tree. */
  public TreeReader openView(List<String> folderIds) {
    return openView(index, folderIds);
  }

  /** Returns the view of a device that has received the same changes in another order. */
  public TreeReader openPeerView(List<String> folderIds) {
    return openPeerView(folderIds, 0);
  }

  /** Returns the view of a device that also lacks up to {@code maxOmittedCount} changes. */
  public TreeReader openPeerView(List<String> folderIds, int maxOmittedCount) {
    ReplicaSnapshot snapshot = household.log.replayShuffled(random, maxOmittedCount);
    return openView(createIndex(() -> snapshot), folderIds);
  }

  private static TreeReader openView(TreeIndex source, List<String> folderIds) {
    return folderIds.isEmpty() ? source.getView() : source.getScopedView(folderIds);
  }

  private static TreeIndex createIndex(Supplier<ReplicaSnapshot> getSnapshot) {
    return new TreeIndex(getSnapshot, Runnable::run, InstantSource.fixed(Instant.EPOCH), 1L << 30);
  }

  private List<Id> listEntities(RecordType type) {
    return household.log.winners.values().stream()
        .filter(winner -> winner.body().type() == type)
        .map(winner -> winner.key().subject())
        .toList();
  }

  private Body createFile(Id parent) {
    return createFile(
        parent,
        createName(),
        random.nextInt(20),
        random.nextLong(-5, 5) * 20_000_000_000L + random.nextInt(300));
  }

  private static Body createFile(Id parent, String name, long size, long millis) {
    return new Body(
        RecordType.FILE, false, parent, name.getBytes(UTF_8), size, millis, Body.NO_DATE, Id.NONE);
  }

  private String createName() {
    return NAME_FORMATS.get(random.nextInt(NAME_FORMATS.size())).formatted(random.nextInt(1500));
  }
}
