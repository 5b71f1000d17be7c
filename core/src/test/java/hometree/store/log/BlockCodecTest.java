package hometree.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BlockCodecTest {
  private record Decoded(Batch batch, List<Change> changes) {}

  private static final StreamHeader STREAM = new StreamHeader(-7, new DeviceId(1, 2), new Id(3, 4));
  private static final int STREAM_COUNT = 20;
  private static final long[] EXTREMES = {
    0, 1, -1, Long.MAX_VALUE, Long.MIN_VALUE + 1, 1_700_000_000_123L, 123, -5000
  };
  private static final int MUTATIONS_PER_TRY = Integer.getInteger("hometree.fuzz.mutations", 100);

  @Property(tries = 300, seed = "1")
  void batchesRoundTrip(@ForAll long seed) {
    Random random = new Random(seed);
    List<Change> changes = generateChanges(random);
    List<Change> decoded = new ArrayList<>();
    BaseResolver bases = generateBases(changes, random);
    for (Batch batch : Batch.encode(STREAM, changes, List.of(), 1 + random.nextInt(300), bases)) {
      Decoded restored = decodeWithBases(new Batch(batch.stripInheritedValues().getBytes()), bases);
      Batch received = restored.batch();
      assertThat(restored.changes()).isEqualTo(batch.decodeChanges());
      for (Change change : received.decodeChanges()) {
        decoded.add(change);
        assertThat(change.parents())
            .allMatch(
                id -> id.stream() == STREAM.stream() || received.getDependencies().covers(id));
      }
    }
    assertThat(decoded).isEqualTo(changes);
  }

  @Property(tries = 200, seed = "2")
  void chunksRoundTrip(@ForAll long seed) {
    Random random = new Random(seed);
    List<RecordState> states = generateStates(random);
    List<byte[]> chunks = new ArrayList<>();
    Manifest manifest =
        Manifest.decode(encodeCheckpoint(states, 1 + random.nextInt(200), chunks).encode());
    List<RecordState> decoded = new ArrayList<>();
    for (int index = 0; index < chunks.size(); index++) {
      byte[] stripped = HashRanges.stripChunk(chunks.get(index));
      assertThat(HashRanges.restoreChunk(index, stripped, chunks.subList(0, index)::get))
          .isEqualTo(chunks.get(index));
      decoded.addAll(ChunkCodec.decode(manifest, index, chunks.get(index)));
    }
    assertThat(decoded).isEqualTo(states);
  }

  @Example
  void hashesOfDifferentLengthsMayHaveOneChecksum() {
    List<RecordState> states = List.of(createCollidingDigest(8), createCollidingDigest(32));
    List<byte[]> chunks = new ArrayList<>();

    Manifest manifest = encodeCheckpoint(states, 1, chunks);

    assertThat(chunks).hasSize(2);
    assertThat(HashRanges.stripChunk(chunks.get(1))).isEqualTo(chunks.get(1));
    assertThat(ChunkCodec.decode(manifest, 1, chunks.get(1))).containsExactly(states.get(1));
  }

  /** All values that end in their own CRC-32C, in little-endian order, have the same CRC-32C. */
  private static RecordState createCollidingDigest(int byteCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(new byte[byteCount - Integer.BYTES]);
    ByteBuffer data = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    data.putInt(byteCount - Integer.BYTES, (int) checksum.getValue());
    return RecordState.of(
        new Revision(
            new RecordKey(new Id(1, byteCount), Fields.SHA256),
            new Id(2, byteCount),
            0,
            Body.of(RecordType.PROPERTY, Id.NONE, data.array())));
  }

  @Property(tries = 100, seed = "5")
  void mutatedChunkWithValidChecksumIsRefusedOrCoveredByItsManifest(@ForAll long seed) {
    Random random = new Random(seed);
    List<byte[]> chunks = new ArrayList<>();
    Manifest manifest = encodeCheckpoint(generateStates(random), 1 + random.nextInt(40), chunks);
    int refusedCount = 0;
    for (int i = 0; i < MUTATIONS_PER_TRY; i++) {
      try {
        for (RecordState state :
            ChunkCodec.decode(manifest, 0, mutate(chunks.getFirst(), random))) {
          assertThat(state.leaves())
              .flatMap(leaf -> List.of(leaf.id(), leaf.key().subject(), leaf.body().parent()))
              .allMatch(manifest.vector()::covers);
        }
      } catch (MalformedDataException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Property(tries = 200, seed = "3")
  void anyFlippedBitOrTruncationIsDetected(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] bytes =
        Batch.encode(STREAM, generateChanges(random), List.of(), 500).getFirst().getBytes();
    byte[] truncated = Arrays.copyOf(bytes, random.nextInt(bytes.length));
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    assertThatThrownBy(() -> new Batch(bytes)).isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> new Batch(truncated)).isInstanceOf(MalformedDataException.class);
  }

  @Property(tries = 200, seed = "4")
  void mutatedBatchWithValidChecksumIsRefusedOrWaitsForAllItNames(@ForAll long seed) {
    Random random = new Random(seed);
    List<Change> changes = generateChanges(random);
    byte[] original =
        Batch.encode(
                STREAM, changes, List.of(), 1 + random.nextInt(40), generateBases(changes, random))
            .getFirst()
            .getBytes();
    int refusedCount = 0;
    for (int i = 0; i < MUTATIONS_PER_TRY; i++) {
      try {
        Batch batch = new Batch(mutate(original, random));
        for (Change change : batch.decodeChanges()) {
          Revision revision = change.revision();
          assertThat(
                  List.of(
                      revision.key().subject(),
                      revision.body().parent(),
                      revision.body().contentVersion()))
              .allMatch(id ->
                  id.stream() == batch.getLast().stream()
                      ? id.sequence() <= batch.getLast().sequence()
                      : batch.getDependencies().covers(id));
        }
      } catch (MalformedDataException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Property(tries = 200, seed = "6")
  void mutatedStrippedBatchIsRefusedOrRestoredToADecodableOne(@ForAll long seed) {
    Random random = new Random(seed);
    List<Change> changes = generateChanges(random);
    BaseResolver bases = generateBases(changes, random);
    byte[] stripped =
        Batch.encode(STREAM, changes, List.of(), 1 + random.nextInt(40), bases)
            .getFirst()
            .stripInheritedValues()
            .getBytes();
    List<Decoded> accepted = new ArrayList<>();
    for (int i = 0; i < MUTATIONS_PER_TRY; i++) {
      try {
        accepted.add(decodeWithBases(new Batch(mutate(stripped, random)), bases));
      } catch (MalformedDataException expected) {
        // Any other exception fails the test.
      }
    }
    assertThat(accepted)
        .hasSizeLessThan(MUTATIONS_PER_TRY)
        .allMatch(decoded -> decoded.batch().decodeChanges().equals(decoded.changes()));
  }

  @Property(tries = 300, seed = "7")
  void differentBaseNeverChangesWhatIsRestored(@ForAll long seed) {
    Random random = new Random(seed);
    List<Change> changes = generateChanges(random);
    BaseResolver bases = generateBases(changes, random);
    BaseResolver otherBases = generateBases(changes, random);
    RecordKey changedKey = changes.get(random.nextInt(changes.size())).revision().key();
    Batch stripped =
        Batch.encode(STREAM, changes, List.of(), 500, bases).getFirst().stripInheritedValues();
    try {
      Decoded decoded =
          decodeWithBases(
              stripped,
              (key, parents) ->
                  (key.equals(changedKey) ? otherBases : bases).findBase(key, parents));
      assertThat(decoded.changes()).isEqualTo(changes);
    } catch (MalformedDataException e) {
      assertThat(otherBases.findBase(changedKey, List.of()))
          .isNotEqualTo(bases.findBase(changedKey, List.of()));
    }
  }

  @Property(tries = 100, seed = "8")
  void mutatedStrippedChunkIsRefusedOrRestoredExactly(@ForAll long seed) {
    Random random = new Random(seed);
    List<byte[]> chunks = new ArrayList<>();
    encodeCheckpoint(generateStates(random), 1 + random.nextInt(10), chunks);
    for (int i = 0; i < 10 * MUTATIONS_PER_TRY; i++) {
      int index = random.nextInt(chunks.size());
      byte[] stripped = HashRanges.stripChunk(chunks.get(index));
      try {
        HashRanges.stripChunk(mutate(chunks.get(index), random));
        byte[] mutated = mutate(stripped, random);
        byte[] restored =
            HashRanges.restoreChunk(
                index, mutated, source -> chunks.get(Math.floorMod(source, chunks.size())));
        // A chunk without ranges is returned as it is, and validated when it is decoded.
        assertThat(restored).isIn(chunks.get(index), mutated);
      } catch (MalformedDataException expected) {
        // Any other exception fails the test.
      }
    }
  }

  private static BaseResolver generateBases(List<Change> changes, Random random) {
    Map<RecordKey, Body> bases = new HashMap<>();
    for (Change change : changes) {
      if (random.nextBoolean()) {
        bases.put(change.revision().key(), generateOtherRevision(random, change.revision()).body());
      }
    }
    return (key, _) -> bases.get(key);
  }

  /** Returns an anchor that resembles {@code entry}, or one of a few hashes. */
  private static RecordState generateProperty(Random random, Revision entry) {
    String field = List.of(Fields.ANCHOR, Fields.FINGERPRINT, Fields.SHA256).get(random.nextInt(3));
    Body similar = generateOtherRevision(random, entry).body();
    byte[] data = new byte[List.of(3, 8, 35, 40).get(random.nextInt(4))];
    new Random(random.nextInt(4)).nextBytes(data);
    Body body =
        new Body(
            RecordType.PROPERTY,
            false,
            Id.NONE,
            field.equals(Fields.ANCHOR)
                ? (random.nextInt(2) + "/" + similar.decodeText()).getBytes(UTF_8)
                : data,
            similar.size(),
            similar.modifiedMillis(),
            Body.NO_DATE,
            similar.contentVersion());
    return RecordState.of(
        new Revision(
            new RecordKey(entry.key().subject(), field),
            new Id(-1, 1 + random.nextInt(9999)),
            random.nextInt(),
            body));
  }

  /** Overwrites a few bytes and corrects the checksum. */
  private static byte[] mutate(byte[] original, Random random) {
    byte[] mutated = original.clone();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
    }
    return new ByteWriter().writeRaw(mutated, 0, mutated.length - 4).toChecksummedArray();
  }

  private static Manifest encodeCheckpoint(
      List<RecordState> states, int maxRevisions, List<byte[]> chunks) {
    List<StreamHeader> headers =
        LongStream.rangeClosed(STREAM.stream(), STREAM_COUNT)
            .filter(stream -> stream != 0)
            .mapToObj(stream -> new StreamHeader(stream, STREAM.device(), Id.NONE))
            .toList();
    VersionVector vector =
        VersionVector.of(
            headers.stream().map(header -> new Id(header.stream(), Id.MAX_SEQUENCE)).toList());
    StreamTable table = StreamTable.of(vector, headers);
    ChunkEncoder encoder = new ChunkEncoder(table, maxRevisions);
    states.forEach(encoder::addRecord);
    List<Manifest.ChunkSummary> summaries = new ArrayList<>();
    HashRangeFinder finder = new HashRangeFinder(chunks::get, 1 << 20);
    for (ChunkEncoder.Chunk chunk : encoder.finishChunks()) {
      chunks.add(chunk.encodeAt(9, summaries.size(), finder));
      summaries.add(chunk.createSummary(chunks.getLast().length));
    }
    return new Manifest(9, table, summaries);
  }

  private static List<RecordState> generateStates(Random random) {
    List<RecordState> states = new ArrayList<>();
    for (Change change : generateChanges(random)) {
      List<Revision> revisions = new ArrayList<>(List.of(change.revision()));
      for (int count = random.nextInt(4); count > 0; count--) {
        revisions.add(generateOtherRevision(random, revisions.getLast()));
      }
      int leafCount = 1 + random.nextInt(revisions.size());
      states.add(
          new RecordState(
              revisions.subList(0, leafCount), revisions.subList(leafCount, revisions.size())));
      if (random.nextBoolean()) {
        states.add(generateProperty(random, change.revision()));
      }
    }
    return states;
  }

  /** Returns a revision of the record of {@code revision} that shares some of its values. */
  private static Revision generateOtherRevision(Random random, Revision revision) {
    Body other = generateBody(random, revision.body().type());
    Supplier<Body> source = () -> random.nextBoolean() ? revision.body() : other;
    long timestamp = random.nextInt();
    Id subject = revision.key().subject();
    return new Revision(
        revision.key(),
        revision.key().isEntity() && random.nextBoolean()
            ? subject
            : new Id(-1 - random.nextInt(5), 1 + random.nextInt(9999)),
        timestamp,
        new Body(
            other.type(),
            other.deleted(),
            source.get().parent(),
            source.get().data(),
            source.get().size(),
            random.nextBoolean() ? source.get().modifiedMillis() : timestamp - random.nextInt(9999),
            source.get().takenSeconds(),
            random.nextBoolean() ? source.get().contentVersion() : subject));
  }

  private static List<Change> generateChanges(Random random) {
    List<Change> changes = new ArrayList<>();
    for (int sequence = 1, count = 1 + random.nextInt(300); sequence <= count; sequence++) {
      Id id = new Id(STREAM.stream(), sequence);
      RecordType type =
          List.of(RecordType.FILE, RecordType.DIRECTORY, RecordType.SYMLINK, RecordType.PROPERTY)
              .get(random.nextInt(4));
      boolean isProperty = type == RecordType.PROPERTY;
      Id subject = !isProperty && random.nextBoolean() ? id : generateId(random);
      List<Id> parents =
          IntStream.range(0, subject.equals(id) ? 0 : random.nextInt(3))
              .mapToObj(i -> random.nextBoolean() ? subject : generateId(random))
              .toList();
      RecordKey key = new RecordKey(subject, isProperty ? "tag:é😀" + random.nextInt(5) : "");
      changes.add(
          new Change(
              new Revision(key, id, random.nextLong() >> 2, generateBody(random, type)), parents));
    }
    return changes;
  }

  private static Body generateBody(Random random, RecordType type) {
    if (random.nextInt(8) == 0) {
      return Body.ofTombstone(type);
    }
    byte[] data = new byte[random.nextInt(12)];
    for (int i = 0; i < data.length; i++) {
      data[i] = (byte) (random.nextInt(2) * 200);
    }
    return new Body(
        type,
        random.nextBoolean(),
        random.nextBoolean() ? Id.NONE : generateId(random),
        random.nextBoolean() ? data : DataCoderTest.generateName(random).getBytes(UTF_8),
        generateNumber(random),
        generateNumber(random),
        random.nextBoolean() ? Body.NO_DATE : generateNumber(random),
        random.nextBoolean() ? Id.NONE : generateId(random));
  }

  private static long generateNumber(Random random) {
    return random.nextBoolean() ? EXTREMES[random.nextInt(EXTREMES.length)] : random.nextLong();
  }

  private static Id generateId(Random random) {
    return new Id(
        1 + random.nextInt(STREAM_COUNT),
        random.nextBoolean() ? Id.MAX_SEQUENCE : 1 + random.nextInt(1000));
  }

  private static Decoded decodeWithBases(Batch batch, BaseResolver bases) {
    List<Change> changes = new ArrayList<>();
    return new Decoded(batch.decodeWithBases(bases, changes::add), changes);
  }
}
