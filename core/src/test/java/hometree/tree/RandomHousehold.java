package hometree.tree;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.Presence;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.model.Volume;
import hometree.tree.copies.Fingerprint;
import hometree.tree.name.EntryNames;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/** Writes arbitrary winners: cycles, deleted parents, clashing and invalid names included. */
final class RandomHousehold {
  private static final List<String> NAMES =
      List.of(
          "a",
          "A",
          "alpha",
          "b.jpg",
          "B.JPG",
          "b.mov",
          "caf\u00e9.jpg",
          "cafe\u0301.jpg",
          "caf%E9.jpg",
          "2019",
          "Devices",
          "..",
          "x/y",
          "",
          "IMG_2019",
          "IMG_2019_0000000.jpg",
          "\u65e5".repeat(90) + ".pdf",
          "c.~weird",
          "Lost and found");
  private static final List<String> CLUTTER_DIRECTORY_NAMES =
      List.of("node_modules", "build", "Build");
  private static final List<String> CLUTTER_FILE_NAMES =
      List.of("package.json", "package.json", "CACHEDIR.TAG", "._b.jpg");
  private static final List<String> FOLDER_NAMES =
      List.of("Photos", "photos", "Trip", "2019", "Devices", "b.jpg");
  private static final List<String> DEVICE_NAMES = List.of("nas", "nas", "NAS", "laptop", "media");
  private static final List<List<String>> GROUPINGS =
      List.of(
          List.of(),
          List.of(),
          List.of(),
          List.of("year", "month"),
          List.of("kind", "ext"),
          List.of("device"),
          List.of("day"));
  private static final long NEW_YEAR_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  final ChangeLog log = new ChangeLog();

  private final Random random;
  private final List<Id> volumes = new ArrayList<>();
  private final List<Id> directories = new ArrayList<>();
  private final List<Id> files = new ArrayList<>();
  private final List<Id> markers = new ArrayList<>();
  private final List<Id> folders = new ArrayList<>();
  private final List<List<Id>> edges = new ArrayList<>();

  RandomHousehold(Random random, int fileCount) {
    this.random = random;
    for (int device = 0; device < ChangeLog.DEVICES.size(); device++) {
      putMember(device, device == 0 ? "nas" : "device" + device);
      volumes.add(
          log.create(
              device,
              BodyCodec.encodeVolume(new Volume("media", ChangeLog.DEVICES.get(device), false))));
    }
    directories.add(
        log.create(0, Body.of(RecordType.DIRECTORY, volumes.getFirst(), "alpha".getBytes(UTF_8))));
    for (int i = 0; i < 5; i++) {
      directories.add(log.create(pickDevice(), createDirectory()));
      folders.add(log.create(pickDevice(), createFolder()));
    }
    for (int i = 0; i < fileCount; i++) {
      if (i % 3 == 2) {
        copyFile();
      } else {
        files.add(log.create(pickDevice(), createFile()));
      }
    }
  }

  void applyRandomChange() {
    switch (random.nextInt(19)) {
      case 0 -> copyFile();
      case 1, 2 -> putFingerprint(pickFrequentFile());
      case 3 -> moveFile(pickFrequentFile());
      case 4 -> addLivePhotoVideo(getWinner(pick(files)).body());
      case 5, 6, 7 -> applyClutterChange();
      default -> applyTreeChange();
    }
  }

  private void applyClutterChange() {
    Body marker = relocateFile(createFile(), pickContainer(), pick(CLUTTER_FILE_NAMES), Id.NONE);
    Body directory =
        Body.of(
            RecordType.DIRECTORY, pickContainer(), pick(CLUTTER_DIRECTORY_NAMES).getBytes(UTF_8));
    switch (markers.isEmpty() ? 0 : random.nextInt(8)) {
      case 0, 1 -> markers.add(log.create(pickDevice(), marker));
      case 2, 3 -> putEntity(pick(markers), marker);
      case 4 -> deleteEntity(pick(markers));
      case 5, 6 -> putEntity(pick(directories), directory);
      default ->
          log.put(
              pickDevice(),
              RecordKey.ofHousehold(Fields.CLUTTER_PREFIX + pick(ReferenceClutter.EDITED_PATTERNS)),
              Body.ofText(Boolean.toString(random.nextInt(3) > 0)));
    }
  }

  private void copyFile() {
    Id original = random.nextBoolean() ? pickFrequentFile() : pick(files);
    Body body = getWinner(original).body();
    String name = random.nextInt(4) == 0 ? pickName() : body.decodeText();
    files.add(log.create(pickDevice(), relocateFile(body, pickContainer(), name, Id.NONE)));
    putFingerprint(original);
    putFingerprint(files.getLast());
    if (random.nextInt(4) == 0) {
      addLivePhotoVideo(body);
    }
  }

  /** Mostly lets files of equal size be copies; some differ, or share an inode. */
  private void putFingerprint(Id file) {
    Revision winner = getWinner(file);
    Fingerprint fingerprint = Fingerprint.ofSamples(pickDigest(winner.body().size() / 2));
    if (random.nextBoolean()) {
      fingerprint = fingerprint.withDigest(pickDigest(0));
    }
    log.put(
        pickDevice(),
        new RecordKey(file, Fields.FINGERPRINT),
        fingerprint.withStorage(random.nextInt(6), false).encodeBody(winner.contentVersion()));
  }

  private byte[] pickDigest(long content) {
    return Sha256.computeDigest((content + (random.nextInt(12) == 0 ? "x" : "")).getBytes(UTF_8));
  }

  private void moveFile(Id file) {
    Revision winner = getWinner(file);
    putEntity(
        file, relocateFile(winner.body(), pickContainer(), pickName(), winner.contentVersion()));
  }

  private void addLivePhotoVideo(Body photo) {
    String name = photo.decodeText().replaceFirst("(?i)jpg$", "MOV");
    files.add(log.create(pickDevice(), relocateFile(createFile(), photo.parent(), name, Id.NONE)));
  }

  private Body relocateFile(Body file, Id parent, String name, Id contentVersion) {
    return new Body(
        RecordType.FILE,
        false,
        parent,
        name.getBytes(UTF_8),
        file.size(),
        file.modifiedMillis() + random.nextInt(3) * 1000L,
        file.takenSeconds(),
        contentVersion);
  }

  private Revision getWinner(Id id) {
    return Objects.requireNonNull(log.winners.get(RecordKey.ofEntity(id)));
  }

  private Id pickFrequentFile() {
    return files.get(random.nextInt(Math.min(files.size(), 20)));
  }

  private void applyTreeChange() {
    switch (random.nextInt(25)) {
      case 0, 1, 2, 3 -> files.add(log.create(pickDevice(), createFile()));
      case 4, 5, 6 -> putEntity(pick(files), createFile());
      case 7, 8 -> deleteEntity(pick(files));
      case 9 -> directories.add(log.create(pickDevice(), createDirectory()));
      case 10, 11 -> putEntity(pick(directories), createDirectory());
      case 12 -> deleteEntity(pick(directories));
      case 13 -> folders.add(log.create(pickDevice(), createFolder()));
      case 14 -> putEntity(pick(folders), createFolder());
      case 15 -> deleteEntity(pick(folders));
      case 16, 17 -> putProperty(Fields.DISPLAY_NAME, Body.ofText(pickName()));
      case 18 -> putProperty(Fields.HIDDEN, Body.ofText(Boolean.toString(random.nextBoolean())));
      case 19, 20 -> putProperty(Fields.TAG_PREFIX + "red", Body.ofText(""));
      case 21, 22 -> {
        Id folder = pick(folders);
        putProperty(Fields.LINK_PREFIX + folder, Body.of(RecordType.PROPERTY, folder, new byte[0]));
      }
      case 23 -> putEdge();
      default -> applyRareChange();
    }
  }

  void applyRareChange() {
    int device = pickDevice();
    Volume volume =
        new Volume(pick(DEVICE_NAMES), ChangeLog.DEVICES.get(device), random.nextBoolean());
    switch (random.nextInt(11)) {
      case 10 ->
          log.put(
              0,
              RecordKey.ofHousehold(Fields.RETIRED_PREFIX + ChangeLog.DEVICES.getLast()),
              Body.ofText(""));
      case 0 -> putMember(device, pick(DEVICE_NAMES));
      case 1 -> volumes.add(log.create(device, BodyCodec.encodeVolume(volume)));
      case 2 -> putEntity(pick(volumes), BodyCodec.encodeVolume(volume));
      case 3 -> log.put(device, new RecordKey(volumes.getLast(), Fields.RETIRED), Body.ofText(""));
      case 4 -> deleteEntity(volumes.get(1));
      case 5, 6 ->
          log.put(
              device,
              RecordKey.ofHousehold(Fields.TIME_ZONE),
              Body.ofText(pick(List.of("Asia/Tokyo", "America/Denver"))));
      case 7 -> putEntity(pick(directories), createFile());
      default -> {
        Presence presence = new Presence(List.of(), LocalDate.of(2020, 1, 13 + random.nextInt(5)));
        log.put(
            0,
            RecordKey.ofHousehold(Fields.PRESENCE_PREFIX + ChangeLog.DEVICES.getFirst()),
            BodyCodec.encodePresence(presence));
      }
    }
  }

  private void putMember(int device, String name) {
    Member member = new Member(ChangeLog.DEVICES.get(device), name, "");
    log.put(
        device,
        RecordKey.ofHousehold(Fields.MEMBER_PREFIX + member.id()),
        BodyCodec.encodeMember(member));
  }

  private void putEntity(Id id, Body body) {
    log.put(pickDevice(), RecordKey.ofEntity(id), body);
  }

  private void deleteEntity(Id id) {
    Body body = getWinner(id).body();
    putEntity(id, random.nextInt(5) == 0 ? Body.ofTombstone(body.type()) : body.asDeleted());
  }

  /** Returns one of few entries, so that properties are also replaced and deleted. */
  private Id pickSubject() {
    return random.nextInt(8) == 0 ? pick(directories) : pickFrequentFile();
  }

  /** Writes or rejects an edge, sometimes only in one of its halves. */
  private void putEdge() {
    List<Id> endpoints = List.of(pickSubject(), pickSubject());
    boolean isRejection = !edges.isEmpty() && random.nextInt(3) == 0;
    if (isRejection) {
      endpoints = pick(edges);
    }
    edges.add(endpoints);
    for (List<Id> half : List.of(endpoints, endpoints.reversed())) {
      Body body = Body.of(RecordType.PROPERTY, half.getLast(), new byte[0]);
      if (random.nextInt(8) > 0) {
        log.put(
            pickDevice(),
            new RecordKey(half.getFirst(), Fields.EDGE_PREFIX + half.getLast()),
            isRejection ? body.asDeleted() : body);
      }
    }
  }

  private void putProperty(String field, Body body) {
    Id subject = pickSubject();
    log.put(
        pickDevice(),
        new RecordKey(subject, field),
        random.nextInt(4) == 0 ? Body.ofTombstone(RecordType.PROPERTY) : body);
  }

  private Body createFile() {
    long modified = NEW_YEAR_MILLIS + random.nextLong(-40, 40) * 3_600_000;
    return new Body(
        random.nextInt(30) == 0 ? RecordType.SYMLINK : RecordType.FILE,
        false,
        random.nextBoolean() ? directories.getFirst() : pickContainer(),
        random.nextInt(30) == 0 ? "caf\u00e9.jpg".getBytes(ISO_8859_1) : pickName().getBytes(UTF_8),
        random.nextBoolean() ? random.nextInt(4) : random.nextLong(Long.MAX_VALUE),
        random.nextInt(100) == 0 ? random.nextLong() : modified,
        random.nextBoolean()
            ? Body.NO_DATE
            : NEW_YEAR_MILLIS / 1000 + random.nextInt(-3, 3) * 86_400L * 20,
        Id.NONE);
  }

  private Body createDirectory() {
    return Body.of(RecordType.DIRECTORY, pickContainer(), pick(NAMES).getBytes(UTF_8));
  }

  private Body createFolder() {
    Id parent = folders.isEmpty() || random.nextBoolean() ? Id.NONE : pick(folders);
    return BodyCodec.encodeFolder(
        parent, new Folder(pick(FOLDER_NAMES), pick(ReferenceTree.RULES), pick(GROUPINGS)));
  }

  private String pickName() {
    return switch (random.nextInt(10)) {
      case 0, 1 -> pick(NAMES);
      case 2 -> files.isEmpty() ? "first" : EntryNames.appendSuffix("b.jpg", pick(files));
      default ->
          "IMG_2019_%07d.%s"
              .formatted(random.nextInt(900), pick(List.of("jpg", "JPG", "jpg", "pdf", "xyz")));
    };
  }

  private Id pickContainer() {
    return random.nextInt(3) == 0 ? pick(volumes) : pick(directories);
  }

  private int pickDevice() {
    return random.nextInt(ChangeLog.DEVICES.size());
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
