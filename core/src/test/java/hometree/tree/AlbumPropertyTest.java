package hometree.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.store.MemoryKeyValueStore;
import hometree.tree.ConcurrentFoldersTest.Device;
import hometree.tree.identity.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories of every folder, link and conflict operation on three replicas that rarely sync.
 * Few names occur, so folders merge and clash. Set {@code -Dalbum.seeds} for a longer run.
 */
class AlbumPropertyTest {
  private static final List<String> NAMES = List.of("/A", "/B", "/C");
  private static final int STEP_COUNT = 60;

  /** The refusals of an operation whose arguments were drawn without regard to the state. */
  private static final Set<ErrorCode> EXPECTED_CODES =
      Set.of(
          ErrorCode.ALREADY_EXISTS,
          ErrorCode.INVALID_PATH,
          ErrorCode.INVALID_REQUEST,
          ErrorCode.NOT_FOUND);

  private final List<Device> devices = new ArrayList<>();
  private final List<Id> files = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private final Random random = new Random();

  /** The files that are linked by changes that no deletion or removal has seen. */
  private final Map<Id, Id> filesByUnseenLink = new HashMap<>();

  static IntStream streamSeeds() {
    return IntStream.range(0, Integer.getInteger("album.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void onlyEditsOfAFolderChangeWhetherItExists(int seed) {
    random.setSeed(seed * 7919L);
    IntStream.rangeClosed(1, 3).mapToObj(this::openDevice).forEach(devices::add);
    createFiles();
    for (int step = 0; step < STEP_COUNT; step++) {
      Device device = pick(devices);
      switch (random.nextInt(8)) {
        case 0, 1 -> receiveFromRandomPeer(device);
        case 2, 3, 4 -> editFolder(device);
        default -> editFile(device, true);
      }
    }
    syncDevices();
    Set<Id> linkedFiles =
        readAlbums(devices.getFirst()).values().stream()
            .flatMap(Set::stream)
            .collect(Collectors.toCollection(HashSet::new));
    // A link that has lost to a concurrent removal is kept as a conflict.
    devices.getFirst().listConflicts().stream()
        .filter(conflict -> conflict.winner().field().startsWith(Fields.LINK_PREFIX))
        .forEach(conflict -> linkedFiles.add(conflict.id()));
    assertThat(linkedFiles).as(trace::toString).containsAll(filesByUnseenLink.values());

    Device deleter = devices.getFirst();
    for (List<String> paths = deleter.listFolders("");
        !paths.isEmpty();
        paths = deleter.listFolders("")) {
      deleteFolder(deleter, paths.getFirst());
    }
    for (int step = 0; step < STEP_COUNT / 4; step++) {
      Device device = pick(devices);
      if (random.nextInt(3) == 0) {
        device.receiveFrom(deleter);
      }
      editFile(device, false);
    }
    syncDevices();
    assertThat(readAlbums(deleter)).as(trace::toString).isEmpty();
  }

  private void editFolder(Device device) {
    SortedMap<String, Set<Id>> before = readAlbums(device);
    int action = random.nextInt(before.isEmpty() ? 2 : 9);
    String path = before.isEmpty() ? "" : pick(List.copyOf(before.keySet()));
    String newPath = (random.nextInt(3) == 0 ? pick(NAMES) : "") + pick(NAMES);
    switch (action) {
      case 0 -> {
        tryEdit(device, "create " + newPath, editor -> editor.createFolder(newPath, "", List.of()));
        assertThat(readAlbums(device)).as(trace::toString).containsAllEntriesOf(before);
      }
      case 1 -> restoreRandomFolder(device, before);
      case 2 -> deleteFolder(device, path);
      case 3 -> moveFolder(device, before, path, newPath);
      case 4 -> {
        String rule = "name:none" + trace.size();
        tryEdit(
            device, "set the rule of " + path, editor -> editor.putFolder(path, rule, List.of()));
        assertThat(readAlbums(device).keySet()).as(trace::toString).hasSameSizeAs(before.keySet());
      }
      case 5 -> resolveConflict(device, "folder");
      default -> addLink(device, before, path);
    }
  }

  /** No edit of a file, or of its links, makes a folder appear or vanish. */
  private void editFile(Device device, boolean resolvesRules) {
    SortedMap<String, Set<Id>> before = readAlbums(device);
    Id file = pick(files);
    List<MissingEntry> missing = device.tree().getView().listMissing(null, 100, null).entries();
    switch (random.nextInt(missing.isEmpty() ? 5 : 8)) {
      case 0 -> {
        Edit edit =
            new Edit(
                file, Map.of(Fields.NOTE, "note " + trace.size()), List.of(), List.of(), Map.of());
        tryEdit(device, "annotate " + file, editor -> editor.applyEdits(List.of(edit)));
      }
      case 1 ->
          resolveConflict(
              device, resolvesRules ? pick(List.of(Fields.NOTE, Fields.RULE)) : Fields.NOTE);
      case 2 -> {
        if (!file.equals(files.getFirst())) {
          trace.add(devices.indexOf(device) + ": delete or restore the file " + file);
          device.replica().write(transaction -> toggleFile(transaction, file));
        }
      }
      case 3 -> {
        Side side = pick(List.of(Side.values()));
        tryEdit(
            device,
            "detach " + file + " " + side,
            editor -> editor.detachEntry(file, Map.of(), side));
      }
      case 4 -> {
        if (!before.isEmpty()) {
          String path = pick(List.copyOf(before.keySet()));
          forgetLinksSeenBy(device);
          tryEdit(
              device,
              "unlink " + file + " from " + path,
              editor -> editor.removeLinks(path, List.of(file)));
        }
      }
      case 5 -> {
        Id id = pick(missing).id();
        tryEdit(device, "dismiss " + id, editor -> editor.dismissMissing(List.of(id)));
      }
      default -> {
        Id id = pick(missing).id();
        if (!file.equals(files.getFirst())) {
          tryEdit(device, "attach " + id + " to " + file, editor -> editor.attachMissing(id, file));
        }
      }
    }
    assertThat(readAlbums(device).keySet()).as(trace::toString).hasSameSizeAs(before.keySet());
  }

  /** The first file is never deleted or attached, so its links depend on the folders alone. */
  private void addLink(Device device, SortedMap<String, Set<Id>> before, String path) {
    Id file = pick(files);
    Id link = device.replica().write(Transaction::getNextId);
    tryEdit(
        device, "link " + file + " into " + path, editor -> editor.addLinks(path, List.of(file)));
    SortedMap<String, Set<Id>> after = readAlbums(device);
    assertThat(after.keySet()).as(trace::toString).isEqualTo(before.keySet());
    if (file.equals(files.getFirst())) {
      assertThat(after.get(path)).as(trace::toString).contains(file);
      if (device.replica().getSnapshot().covers(link)) {
        filesByUnseenLink.put(link, file);
      }
    }
  }

  private void deleteFolder(Device device, String path) {
    SortedMap<String, Set<Id>> before = readAlbums(device);
    forgetLinksSeenBy(device);
    trace.add(devices.indexOf(device) + ": delete " + path + " of " + before);
    Id folder = device.editor().deleteFolder(path);
    SortedMap<String, Set<Id>> remaining = new TreeMap<>(before);
    remaining.keySet().removeIf(other -> (other + "/").startsWith(path + "/"));
    assertThat(readAlbums(device)).as(trace::toString).hasSizeLessThanOrEqualTo(remaining.size());
    assertThat(countLinks(readAlbums(device))).as(trace::toString).isEqualTo(countLinks(remaining));
    if (random.nextInt(3) == 0) {
      trace.add("undo");
      device.editor().restoreFolder(folder);
      assertThat(readAlbums(device)).as(trace::toString).isEqualTo(before);
    }
  }

  private void restoreRandomFolder(Device device, SortedMap<String, Set<Id>> before) {
    List<DeletedFolder> deleted = device.tree().getView().listDeletedFolders(100, null).entries();
    if (!deleted.isEmpty()) {
      DeletedFolder folder = pick(deleted);
      tryEdit(device, "restore " + folder, editor -> editor.restoreFolder(folder.id()));
      assertThat(readAlbums(device)).as(trace::toString).hasSizeGreaterThanOrEqualTo(before.size());
      assertThat(countLinks(readAlbums(device)))
          .as(trace::toString)
          .isGreaterThanOrEqualTo(countLinks(before));
    }
  }

  private void moveFolder(
      Device device, SortedMap<String, Set<Id>> before, String path, String newPath) {
    if (tryEdit(
        device, "move " + path + " to " + newPath, editor -> editor.moveFolder(path, newPath))) {
      SortedMap<String, Set<Id>> after = readAlbums(device);
      before
          .subMap(path + "/", path + "0")
          .forEach((child, links) ->
              assertThat(after)
                  .as(trace::toString)
                  .containsEntry(newPath + child.substring(path.length()), links));
      assertThat(after).as(trace::toString).containsEntry(newPath, before.get(path));
      assertThat(countLinks(after)).as(trace::toString).isEqualTo(countLinks(before));
    }
  }

  private void resolveConflict(Device device, String field) {
    device.listConflicts().stream()
        .filter(conflict -> conflict.winner().field().equals(field))
        .findFirst()
        .ifPresent(conflict -> {
          if (field.equals("folder")) {
            // The kept revision may be a deletion.
            filesByUnseenLink.clear();
          }
          tryEdit(
              device,
              "keep the loser of " + conflict,
              _ -> ConcurrentFoldersTest.keepLoser(device, conflict));
        });
  }

  /** Returns whether {@code edit} was accepted. A refused one must write nothing. */
  private boolean tryEdit(Device device, String description, Consumer<TreeEditor> edit) {
    long changeCount = device.replica().getSnapshot().getChangeCount();
    try {
      edit.accept(device.editor());
      trace.add(devices.indexOf(device) + ": " + description);
      return true;
    } catch (HometreeException e) {
      assertThat(e.getCode()).as(() -> trace + description + ": " + e).isIn(EXPECTED_CODES);
      assertThat(device.replica().getSnapshot().getChangeCount()).isEqualTo(changeCount);
      return false;
    }
  }

  private void forgetLinksSeenBy(Device device) {
    filesByUnseenLink.keySet().removeIf(device.replica().getSnapshot()::covers);
  }

  private void receiveFromRandomPeer(Device device) {
    Device peer = pick(devices);
    trace.add(devices.indexOf(device) + ": receive from " + devices.indexOf(peer));
    device.receiveFrom(peer);
  }

  private void syncDevices() {
    trace.add("sync");
    Device first = devices.getFirst();
    devices.forEach(first::receiveFrom);
    for (Device device : devices) {
      device.receiveFrom(first);
      assertThat(readAlbums(device)).as(trace::toString).isEqualTo(readAlbums(first));
    }
  }

  /** Opens a replica whose timestamps and stream IDs depend only on the seed. */
  private Device openDevice(int number) {
    Environment system = Device.open(number).replica().environment;
    Environment environment =
        new Environment(
            () -> 1000L * trace.size(),
            new Random(random.nextLong()),
            system.applyExecutor(),
            system.scheduler(),
            system.pageAllocator(),
            system.limits());
    return Device.wrapReplica(
        Replica.open(new MemoryKeyValueStore(), new DeviceId(1, number), environment));
  }

  private void createFiles() {
    Device owner = devices.getFirst();
    owner
        .replica()
        .write(transaction -> {
          Id volume =
              transaction.create(
                  BodyCodec.encodeVolume(new Volume("media", owner.replica().getDeviceId(), true)));
          for (int index = 0; index < 4; index++) {
            files.add(
                transaction.create(
                    Body.of(RecordType.FILE, volume, (index + ".jpg").getBytes(UTF_8))));
          }
          return volume;
        });
    syncDevices();
  }

  private static Id toggleFile(Transaction transaction, Id file) {
    Body body = transaction.findState(RecordKey.ofEntity(file)).winner().body();
    return transaction.putResolved(
        RecordKey.ofEntity(file),
        body.deleted() ? Body.of(RecordType.FILE, body.parent(), body.data()) : body.asDeleted());
  }

  /** Returns the files that each virtual folder lists, by its path. */
  private static SortedMap<String, Set<Id>> readAlbums(Device device) {
    SortedMap<String, Set<Id>> albums = new TreeMap<>();
    for (String path : device.listFolders("")) {
      albums.put(
          path,
          device.listEntries(path).stream()
              .filter(entry -> !entry.isDirectory())
              .map(Entry::recordId)
              .collect(Collectors.toSet()));
    }
    return albums;
  }

  private static int countLinks(Map<String, Set<Id>> albums) {
    return albums.values().stream().mapToInt(Set::size).sum();
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
