import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.model.*;
import hometree.codec.BodyCodec;
import hometree.index.IndexImage;
import hometree.index.IndexWriter;
import hometree.index.ReplicaSnapshot;
import hometree.tree.Entry;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.service.TreeIndex;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import shims.BrowserImageStore;

/** Loads generated files, queries them and changes a tenth. Also runs on a JVM, for comparison. */
public final class Prototype {
  private static final long STREAM = 7;
  private static final DeviceId DEVICE = new DeviceId(1, 1);
  private static final long FIRST_DIRECTORY_SEQUENCE = 3;
  private static final int FILES_PER_DIRECTORY = 100;
  private static final int CHANGES_PER_BATCH = 4096;

  private final BrowserImageStore store = new BrowserImageStore();
  private IndexWriter writer;
  private final List<Change> batch = new ArrayList<>();
  private ReplicaSnapshot snapshot;
  private final TreeIndex tree =
      new TreeIndex(() -> snapshot, Runnable::run, () -> Instant.EPOCH, 1L << 30);
  private long sequence;
  private long stepStartMillis = System.currentTimeMillis();

  public static void main(String[] arguments) {
    Prototype prototype = new Prototype();
    int fileCount = Integer.parseInt(arguments[0]);
    for (String step : arguments[1].split(",")) {
      switch (step) {
        case "load" -> prototype.loadFiles(fileCount);
        case "save" -> IndexImage.writeImage(prototype.store, prototype.snapshot, () -> false);
        case "open" -> prototype.openImage();
        case "query" -> prototype.runQueries(fileCount);
        default -> throw new IllegalArgumentException("unknown step " + step);
      }
    }
  }

  private void openImage() {
    writer = IndexImage.readImage(store);
    snapshot = writer.createSnapshot();
    sequence = writer.getSequence(STREAM);
    printStep("open", snapshot.getFileCount());
  }

  private void loadFiles(int fileCount) {
    writer = new IndexWriter(store);
    writer.addStream(new StreamHeader(STREAM, DEVICE, Id.NONE));
    addChange(
        RecordKey.ofHousehold(Fields.MEMBER_PREFIX + DEVICE),
        BodyCodec.encodeMember(new Member(DEVICE, "nas", "")),
        List.of());
    Id volume = createEntity(BodyCodec.encodeVolume(new Volume("media", DEVICE, false)));
    Id directory = volume;
    for (int index = 0; index < fileCount; index++) {
      if (index % FILES_PER_DIRECTORY == 0) {
        directory = createEntity(Body.of(RecordType.DIRECTORY, volume, ("d" + index).getBytes(UTF_8)));
      }
      createEntity(createFileBody(directory, index));
    }
    publishSnapshot();
    printStep("load", snapshot.getFileCount());
  }

  private void runQueries(int fileCount) {
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 100);
    printPage("directory", tree.getView().list("/Devices/nas/media/d0", request));
    printPage("rule by name", tree.getView().search("ext:jpg", request));
    printPage("rule by date", tree.getView().search("ext:jpg", PageRequest.ofFirst(SortKey.MODIFIED, true, 100)));
    printPage("name search", tree.getView().search("creme 123", request));
    for (int index = 0; index < fileCount; index += 10) {
      long parentSequence = FIRST_DIRECTORY_SEQUENCE + index / FILES_PER_DIRECTORY * (FILES_PER_DIRECTORY + 1);
      Id file = new Id(STREAM, parentSequence + 1 + index % FILES_PER_DIRECTORY);
      Body body = createFileBody(new Id(STREAM, parentSequence), fileCount + index);
      addChange(RecordKey.ofEntity(file), body, List.of(file));
    }
    publishSnapshot();
    printPage("changes", tree.getView().search("ext:jpg", request));
  }

  private static Body createFileBody(Id parent, int index) {
    long hash = index * 2_654_435_761L % 1_000_000_007;
    String name = index % 3 == 0 ? "Crème " + hash + ".pdf" : "IMG_" + hash + ".jpg";
    return new Body(
        RecordType.FILE, false, parent, name.getBytes(UTF_8), hash, hash * 1_000_000_000, Body.NO_DATE, Id.NONE);
  }

  private Id createEntity(Body body) {
    return addChange(RecordKey.ofEntity(new Id(STREAM, sequence + 1)), body, List.of());
  }

  private Id addChange(RecordKey key, Body body, List<Id> parents) {
    if (batch.size() == CHANGES_PER_BATCH) {
      publishSnapshot();
    }
    Id id = new Id(STREAM, ++sequence);
    batch.add(new Change(new Revision(key, id, sequence, body), parents));
    return id;
  }

  private void publishSnapshot() {
    writer.applyChanges(writer.prepareChanges(batch));
    writer.advanceStream(new Id(STREAM, sequence));
    batch.clear();
    snapshot = writer.createSnapshot();
  }

  private void printPage(String step, hometree.tree.Page<Entry> page) {
    printStep(step, page.totalCount() + " " + String.join("/", page.entries().stream().map(Entry::name).toList()).hashCode());
  }

  private void printStep(String step, Object result) {
    System.out.println(step + "\t" + (System.currentTimeMillis() - stepStartMillis) + " ms\t" + result);
    stepStartMillis = System.currentTimeMillis();
  }
}
