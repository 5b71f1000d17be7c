package hometree.tree.rule;

import static hometree.index.RecordTable.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.index.IndexWriter;
import hometree.index.PageAllocator;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.Presence;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.model.Volume;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.CopyIndex;
import hometree.tree.copies.GroupingContext;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.order.Segments;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Builds snapshots without a replica, with a resolver that follows the rows' own parents. */
final class IndexFixture {
  static final ZoneId ZONE = ZoneId.of("America/Los_Angeles");
  static final LocalDate REFERENCE_DATE = LocalDate.of(2020, 1, 10);

  private static final long STREAM = 7;

  private final IndexWriter writer;
  private final Map<Id, String> volumePaths = new HashMap<>();
  private final Map<String, Id> containersByPath = new HashMap<>();
  private long sequence;

  IndexFixture(PageAllocator allocator) {
    writer = new IndexWriter(allocator);
    DeviceId author = new DeviceId(1, 1);
    writer.addStream(new StreamHeader(STREAM, author, Id.NONE));
    putRecord(RecordKey.ofHousehold(Fields.TIME_ZONE), Body.ofText(ZONE.getId()), null);
    putRecord(
        RecordKey.ofHousehold(Fields.PRESENCE_PREFIX + author),
        BodyCodec.encodePresence(new Presence(List.of(), REFERENCE_DATE)),
        null);
  }

  static Body createFileBody(Id parent, byte[] name, long size, long modified, long taken) {
    return new Body(RecordType.FILE, false, parent, name, size, modified, taken, Id.NONE);
  }

  /** Adds a device with one volume, which the resolver reports only if {@code isShown}. */
  Id addVolume(String deviceName, String name, boolean isShown) {
    DeviceId device = new DeviceId(2, sequence);
    putRecord(
        RecordKey.ofHousehold(Fields.MEMBER_PREFIX + device),
        BodyCodec.encodeMember(new Member(device, deviceName, "")),
        null);
    Id id = createRecord(BodyCodec.encodeVolume(new Volume(name, device, false)));
    if (isShown) {
      volumePaths.put(id, "/Devices/" + deviceName + "/" + name);
      registerPath("/Devices/" + deviceName + "/" + name, id);
    }
    return id;
  }

  Id addDirectory(Id parent, String name) {
    return createRecord(Body.of(RecordType.DIRECTORY, parent, name.getBytes(UTF_8)));
  }

  void registerPath(String path, Id container) {
    containersByPath.put(Names.foldText(path), container);
  }

  Id createRecord(Body body) {
    return putRecord(RecordKey.ofEntity(new Id(STREAM, sequence + 1)), body, null);
  }

  Id putRecord(RecordKey key, Body body, @Nullable Id parent) {
    Id id = new Id(STREAM, ++sequence);
    writer.applyChange(
        new Change(
            new Revision(key, id, sequence, body), parent == null ? List.of() : List.of(parent)));
    writer.advanceStream(id);
    return id;
  }

  ReplicaSnapshot createSnapshot() {
    return writer.createSnapshot();
  }

  DirectoryResolver createResolver(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    IntList annotationRows = new IntArrayList();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (AnnotationIndex.isIndexedField(table.getField(table.getRecord(row)))) {
        annotationRows.add(row);
      }
    }
    AnnotationIndex annotations = AnnotationIndex.EMPTY.advance(snapshot, annotationRows);
    CopyIndex copyIndex = new CopyIndex(table, Runnable::run);
    Segments segments =
        new Segments(new RowColumns(table, Runnable::run), snapshot.getHousehold().timeZone());
    // Half of the rows stay unsealed, so that both kinds of filter run.
    segments.sealSegments(snapshot.getRowCount() / 2, Integer.MAX_VALUE);
    return new DirectoryResolver() {
      @Override
      public Segments getSegments() {
        return segments;
      }

      @Override
      public CopyGroups getCopyGroups() {
        return copyIndex.deriveGroups(
            new GroupingContext(
                snapshot,
                containers -> Arrays.stream(containers).map(this::findVolume).toArray(),
                0,
                annotations,
                new RoaringBitmap()));
      }

      @Override
      public void forEachChild(int container, IntConsumer action) {
        snapshot.forEachChild(container, action);
      }

      @Override
      public boolean addDescendants(IntArrayList pending, IntArrayList rows, int limit) {
        throw new UnsupportedOperationException("only incremental updates visit descendants");
      }

      @Override
      public AnnotationIndex getAnnotationIndex() {
        return annotations;
      }

      @Override
      public int getParentContainer(int containerRecord) {
        int parent = table.getParentRecord(snapshot.findRow(containerRecord));
        return parent == RecordTable.HOUSEHOLD_RECORD ? NONE : parent;
      }

      @Override
      public @Nullable String findVolumePath(int containerRecord) {
        return volumePaths.get(table.getRecordId(containerRecord));
      }

      @Override
      public boolean showsAllVolumes() {
        return volumePaths.size() == snapshot.getHousehold().volumes().size();
      }

      @Override
      public int findContainer(String path) {
        Id id = containersByPath.get(Names.foldText(path));
        return id == null ? NONE : table.findRecord(id);
      }
    };
  }
}
