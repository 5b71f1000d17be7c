package hometree.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.FileKind;
import hometree.harness.workload.GeneratedFile;
import hometree.harness.workload.VolumeModel;
import hometree.harness.workload.VolumeSpec;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.tree.copies.Fingerprint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;

/** Builds the changes that a scanner writes, in about its order. */
final class DataSets {
  /** The order of a directory's entries: as created, by a hash as on ext4, or that sorted in chunks. */
  enum Listing { CREATED, HASHED, SORTED }

  static final long STREAM = 77;

  final List<Change> changes = new ArrayList<>();
  final Map<RecordKey, RecordState> states = new HashMap<>();
  int fileCount;

  private final Listing listing;
  private final Random random = new Random(1);
  private final Map<Integer, Id> fileIds = new HashMap<>();
  private final Map<Integer, Id> directoryIds = new HashMap<>();
  private VolumeSpec spec = DevicePlan.planHousehold(14, 3_000_000, 1).stream()
      .filter(plan -> plan.name().startsWith("laptop")).findFirst().orElseThrow().volume();

  DataSets(Listing listing) {
    this.listing = listing;
    directoryIds.put(0, put(null, "", Body.of(RecordType.DIRECTORY, Id.NONE, new byte[1])));
  }

  List<RecordState> listStates() {
    return states.values().stream()
        .sorted(Comparator.comparing((RecordState state) -> state.key().subject()).thenComparing(state -> state.key().field()))
        .toList();
  }

  void addRealTree(Path root) throws IOException {
    var queue = new ArrayDeque<>(List.of(Map.entry(root, directoryIds.get(0))));
    while (!queue.isEmpty()) {
      var directory = queue.pop();
      List<Path> paths;
      try (var stream = Files.list(directory.getKey())) {
        paths = new ArrayList<>(stream.toList());
      }
      for (Path path : orderEntries(paths, Path::toString)) {
        var status = Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
        Id id = put(null, "", new Body(status.isDirectory() ? RecordType.DIRECTORY : RecordType.FILE, false,
            directory.getValue(), path.getFileName().toString().getBytes(UTF_8),
            status.isDirectory() ? 0 : status.size(), status.lastModifiedTime().toMillis(), Body.NO_DATE, Id.NONE));
        if (status.isDirectory()) {
          queue.push(Map.entry(path, id));
        } else {
          fileIds.put(fileCount++, id);
        }
      }
    }
  }

  void addBacklog(int changeCount) {
    spec = new VolumeSpec(spec.seed(), spec.fileCount(), spec.nowSeconds(), spec.cameraOnly(), List.of(changeCount * 4 / 5), spec.churnKind());
    scanWorkload();
    List<Id> ids = fileIds.values().stream().sorted().toList();
    for (int index = 0; index < changeCount / 5; index++) {
      if (random.nextInt(10) == 0) {
        put(ids.get(random.nextInt(20)), "note", Body.ofText("Draft " + index + " of trip"));
      } else {
        put(ids.get(index), Fields.ANCHOR, createAnchor(getWinner(ids.get(index))));
        put(ids.get(index), "tag:trip-" + random.nextInt(3), Body.ofText(""));
      }
    }
  }

  void scanWorkload() {
    VolumeModel model = VolumeModel.build(spec);
    fileCount = model.getFileCount();
    Map<Integer, List<GeneratedFile>> files = new HashMap<>();
    model.forEachFile(file -> files.computeIfAbsent(file.directory(), _ -> new ArrayList<>()).add(file));
    Map<String, List<Integer>> subdirectories = new HashMap<>();
    for (int index = 1; index < model.getDirectoryCount(); index++) {
      String path = model.getDirectoryPath(index);
      subdirectories.computeIfAbsent(path.substring(0, path.lastIndexOf('/')), _ -> new ArrayList<>()).add(index);
    }
    Map<Id, Long> dates = new TreeMap<>();
    var queue = new ArrayDeque<>(List.of(0));
    while (!queue.isEmpty()) {
      int directory = queue.pop();
      String path = model.getDirectoryPath(directory);
      for (int child : orderEntries(subdirectories.getOrDefault(path, new ArrayList<>()), model::getDirectoryPath)) {
        byte[] name = model.getDirectoryPath(child).substring(path.length() + 1).getBytes(UTF_8);
        Id parent = directoryIds.get(directory);
        directoryIds.computeIfAbsent(child, _ -> put(null, "", Body.of(RecordType.DIRECTORY, parent, name)));
        queue.push(child);
      }
      for (GeneratedFile file : orderEntries(files.getOrDefault(directory, new ArrayList<>()), GeneratedFile::name)) {
        Id id = fileIds.get(file.index());
        Body old = id == null ? null : getWinner(id).body();
        boolean hasSameContent = old != null && old.size() == file.size();
        if (hasSameContent && old.parent().equals(directoryIds.get(directory))) {
          continue;
        }
        Id revision = put(id, "", new Body(RecordType.FILE, false, directoryIds.get(directory), file.name().getBytes(UTF_8),
            file.size(), file.modifiedMillis(), old == null ? Body.NO_DATE : old.takenSeconds(), hasSameContent ? id : Id.NONE));
        if (fileIds.putIfAbsent(file.index(), revision) == null && file.kind() == FileKind.PHOTO) {
          dates.put(revision, file.takenSeconds());
        }
      }
    }
    for (int index = 0; index < model.getFileIndexLimit(); index++) {
      if (!model.containsFile(index) && fileIds.containsKey(index)) {
        put(fileIds.remove(index), "", Body.ofTombstone(RecordType.FILE));
      }
    }
    dates.forEach((id, taken) -> {
      Body old = getWinner(id).body();
      put(id, "", new Body(RecordType.FILE, false, old.parent(), old.data(), old.size(), old.modifiedMillis(), taken, id));
    });
  }

  /** Edits, moves or tags {@code count} distinct files. */
  void changeRandomFiles(int count) {
    List<Id> ids = new ArrayList<>(fileIds.values());
    Collections.shuffle(ids, random);
    for (Id id : ids.stream().limit(count).sorted().toList()) {
      Body old = getWinner(id).body();
      switch (random.nextInt(3)) {
        case 0 -> put(id, "", new Body(RecordType.FILE, false, old.parent(), old.data(), old.size() + random.nextInt(1000),
            1_799_000_000_000L + random.nextInt(1_000_000_000), old.takenSeconds(), Id.NONE));
        case 1 -> put(id, "", new Body(RecordType.FILE, false, getWinner(ids.get(random.nextInt(ids.size()))).body().parent(),
            old.data(), old.size(), old.modifiedMillis(), old.takenSeconds(), id));
        default -> {
          put(id, Fields.ANCHOR, createAnchor(getWinner(id)));
          put(id, "tag:trip", Body.ofText(""));
        }
      }
    }
  }

  Body findBase(RecordKey key, List<Id> parents) {
    if (key.field().equals(Fields.ANCHOR)) {
      return states.get(key).winner().body();
    }
    return key.isEntity() && parents.size() == 1 ? changes.get((int) parents.getFirst().sequence() - 1).revision().body() : null;
  }

  /** Copies alternate runs of 5,000 files, so that a third of all are copies, and compares both. */
  void addCopies() {
    Map<Id, Id> originals = new TreeMap<>();
    for (Id id : fileIds.values().stream().filter(id -> id.sequence() % 10_000 < 5000).sorted().toList()) {
      Body body = getWinner(id).body();
      originals.put(id, id);
      originals.put(put(null, "", new Body(RecordType.FILE, false, body.parent(), body.data(), body.size(),
          body.modifiedMillis(), body.takenSeconds(), Id.NONE)), id);
      fileCount++;
    }
    for (boolean isConfirmation : new boolean[] {false, true}) {
      for (Id id : originals.keySet()) {
        byte[] digest = Sha256.computeDigest(originals.get(id).toString().getBytes(UTF_8));
        boolean isSampled = getWinner(id).body().size() > Fingerprint.MAX_UNSAMPLED_BYTES;
        Fingerprint fingerprint = isSampled ? Fingerprint.ofSamples(digest) : Fingerprint.ofWholeFile(digest);
        if (isSampled || !isConfirmation) {
          put(id, Fields.FINGERPRINT, (isConfirmation ? fingerprint.withDigest(Sha256.computeDigest(digest)) : fingerprint)
              .withStorage(id.sequence(), false).encodeBody(id));
        }
      }
    }
  }

  private Body createAnchor(Revision file) {
    String path = file.body().decodeText();
    for (Id id = file.body().parent(); !id.equals(directoryIds.get(0)); id = getWinner(id).body().parent()) {
      path = getWinner(id).body().decodeText() + "/" + path;
    }
    return new Body(RecordType.PROPERTY, false, directoryIds.get(0), path.getBytes(UTF_8),
        file.body().size(), file.body().modifiedMillis(), Body.NO_DATE, file.contentVersion());
  }

  private Revision getWinner(Id id) {
    return states.get(RecordKey.ofEntity(id)).winner();
  }

  private <T> List<T> orderEntries(List<T> entries, Function<T, String> getName) {
    if (listing != Listing.CREATED) {
      Collections.shuffle(entries, random);
    }
    for (int start = 0; listing == Listing.SORTED && start < entries.size(); start += 1024) {
      entries.subList(start, Math.min(entries.size(), start + 1024)).sort(Comparator.comparing(getName));
    }
    return entries;
  }

  private Id put(Id subject, String field, Body body) {
    Id id = new Id(STREAM, changes.size() + 1);
    RecordKey key = new RecordKey(subject == null ? id : subject, field);
    RecordState state = states.get(key);
    Change change = new Change(new Revision(key, id, 1_800_000_000_000L + changes.size() / 4096 * 37, body),
        state == null ? List.of() : List.of(state.winner().id()));
    changes.add(change);
    states.put(key, state == null ? RecordState.of(change.revision()) : state.apply(change));
    return id;
  }
}
