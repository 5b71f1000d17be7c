package hometree.tree;

import static hometree.tree.TreeFixture.createBody;
import static hometree.tree.TreeFixture.createFileBody;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.index.ImageStore;
import hometree.index.IndexImage;
import hometree.index.Page;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.copies.Fingerprint;
import hometree.tree.service.TreeIndex;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An image survives an upgrade, so a build that would store other bytes must not use it. */
class ImageFormatTest {
  private static final List<String> NAMES =
      List.of(
          "Caf\u00e9 \u0130\u00df.JPEG",
          "e\u0301 10.heic",
          "\u5199\u771f 007.webp",
          "._a.docx",
          "Thumbs.db");

  /** Keeps the checksum of the manifest, which has those of all pages. */
  private static final class ManifestRecorder implements ImageStore {
    int checksum;

    @Override
    public int getPageShift() {
      return HEAP.getPageShift();
    }

    @Override
    public ByteBuffer allocatePage(int byteCount) {
      return HEAP.allocatePage(byteCount);
    }

    @Override
    public Page allocateColumnPage(int byteCount) {
      return HEAP.allocateColumnPage(byteCount);
    }

    @Override
    public void writeManifest(List<ByteBuffer> parts, Set<Long> pageIds, boolean sync) {
      checksum = parts.getLast().getInt();
    }

    @Override
    public void writePage(Page page, int start, int end, boolean sync) {}

    @Override
    public List<Page> readPages(List<Long> ids, int byteCount, int lastPageLength) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] readManifest() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void retainPages(Set<Long> pageIds) {}

    @Override
    public void deleteManifest() {}
  }

  @Test
  void formatVersionChangesWithTheStoredBytes() {
    ManifestRecorder store = new ManifestRecorder();
    ReplicaSnapshot snapshot = createSnapshot(store);
    TreeIndex index = new TreeIndex(() -> snapshot, Runnable::run, () -> Instant.EPOCH, 1L << 30);
    index.getView().list("/", PageRequest.ofFirst(SortKey.NAME, false, 1));
    index.runMaintenance(() -> false);
    IndexImage.writeImage(store, snapshot, () -> true);

    assertThat(snapshot.getTable().getDerivedRowCount()).isGreaterThan(10_000);
    assertThat("%08x".formatted(store.checksum))
        .as("the image has changed: increment IndexImage.FORMAT_VERSION, then update this checksum")
        .isEqualTo("d0fb4be4");
  }

  /** Has every extension of up to three characters, and copies, annotations and deletions. */
  private static ReplicaSnapshot createSnapshot(ImageStore store) {
    ChangeLog log = new ChangeLog();
    log.moveIndex(store);
    Id volume =
        log.create(0, BodyCodec.encodeVolume(new Volume("disk", ChangeLog.DEVICES.get(0), false)));
    Id directory = volume;
    for (int number = 0; number < 36 * 36 * 36; number++) {
      if (number % 500 == 0) {
        String name = number % 1000 == 0 ? "Trip " + number : "node_modules";
        directory = log.create(0, createBody(RecordType.DIRECTORY, volume, name));
      }
      log.create(0, createFileBody(directory, "IMG_9." + Integer.toString(number, 36), number));
      if (number % 100 == 0) {
        String name = NAMES.get(number / 100 % NAMES.size());
        Id file = log.create(0, createFileBody(directory, name, name.length()));
        Fingerprint fingerprint = Fingerprint.ofWholeFile(TreeFixture.computeDigest(name));
        log.put(0, new RecordKey(file, Fields.FINGERPRINT), fingerprint.encodeBody(file));
        log.put(1, new RecordKey(file, Fields.DISPLAY_NAME), Body.ofText(name + number));
        Id deleted = log.create(0, createFileBody(directory, "deleted", 1));
        log.put(0, RecordKey.ofEntity(deleted), Body.ofTombstone(RecordType.FILE));
      }
    }
    return log.createSnapshot();
  }
}
