package hometree.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Sha256;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.store.MemoryKeyValueStore;
import hometree.tree.copies.Fingerprint;
import hometree.tree.identity.Edges;
import hometree.tree.service.Tree;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/**
 * A replica with the volume {@link #MEDIA}, and its tree on a direct executor and a manual clock.
 */
public abstract class TreeFixture {
  public static final String MEDIA = "/Devices/nas/media";
  public static final DeviceId NAS = new DeviceId(1, 1);

  public Instant now = Instant.EPOCH;
  public final Replica replica = Replica.openStandalone(new MemoryKeyValueStore(), NAS);
  public final Tree tree = new Tree(replica, () -> now);
  public final TreeEditor editor = tree.getEditor();
  public final Id volume;

  public TreeFixture() {
    addMember(NAS, "nas");
    volume = create(BodyCodec.encodeVolume(new Volume("media", NAS, false)));
  }

  public final void addMember(DeviceId device, String name) {
    put(
        RecordKey.ofHousehold(Fields.MEMBER_PREFIX + device),
        BodyCodec.encodeMember(new Member(device, name, "")));
  }

  public final Id create(Body body) {
    return replica.write(transaction -> transaction.create(body));
  }

  public final Id put(RecordKey key, Body body) {
    return replica.write(transaction -> transaction.put(key, body));
  }

  /** Writes a revision that has seen no other, as a device that was cut off does. */
  public final Id putConcurrently(RecordKey key, Body body) {
    return replica.write(transaction -> transaction.put(key, body, List.of()));
  }

  public final Id createFile(Id parent, String name) {
    return create(createBody(RecordType.FILE, parent, name));
  }

  /** Creates the file {@code path} below {@link #MEDIA}, and its missing ancestors. */
  final Id createPath(String path) {
    Id parent = volume;
    int start = 0;
    for (int slash; (slash = path.indexOf('/', start)) >= 0; start = slash + 1) {
      Entry directory = tree.getView().find(MEDIA + "/" + path.substring(0, slash));
      parent =
          directory != null
              ? directory.recordId()
              : create(createBody(RecordType.DIRECTORY, parent, path.substring(start, slash)));
    }
    return createFile(parent, path.substring(start));
  }

  /** Returns the paths below {@link #MEDIA} of the results of a search, sorted by name. */
  final List<String> searchPaths(String rule) {
    return tree
        .getView()
        .search(rule, PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT))
        .entries()
        .stream()
        .map(entry -> Objects.requireNonNull(entry.path()).substring(MEDIA.length() + 1))
        .toList();
  }

  /** Creates a file of 100 bytes with the fingerprint and digest of {@code content}. */
  public final Id createComparedFile(Id parent, String name, String content) {
    Id file = create(createFileBody(parent, name, 100));
    putFingerprint(file, Fingerprint.ofWholeFile(computeDigest(content)));
    return file;
  }

  /** Records a fingerprint of the first content version of {@code file}. */
  public final void putFingerprint(Id file, Fingerprint fingerprint) {
    put(new RecordKey(file, Fields.FINGERPRINT), fingerprint.encodeBody(file));
  }

  public static byte[] computeDigest(String content) {
    return Sha256.computeDigest(content.getBytes(UTF_8));
  }

  public static Body createFileBody(Id parent, String name, long size) {
    return new Body(
        RecordType.FILE, false, parent, name.getBytes(UTF_8), size, 0, Body.NO_DATE, Id.NONE);
  }

  /** Deletes a file as a scanner does that knows of no annotation. */
  public final void deleteEntry(Id id) {
    put(RecordKey.ofEntity(id), Body.ofTombstone(RecordType.FILE));
  }

  public final boolean connectEntries(Id first, Id second) {
    return replica.write(transaction -> Edges.connectEntries(transaction, first, second));
  }

  /** Edits one attribute and returns its new revision. */
  public final Id setField(Id id, String field, String value) {
    editor.applyEdits(List.of(createFieldEdit(id, field, value)));
    return Objects.requireNonNull(statEntry(id).revisions().get(field));
  }

  public final EntryDetails statEntry(Id id) {
    return tree.getView().statById(id.toString());
  }

  public final List<Conflict> listConflicts() {
    return tree.getView().listConflicts(PageRequest.MAX_LIMIT, null).entries();
  }

  public static Body createBody(RecordType type, Id parent, String name) {
    return Body.of(type, parent, name.getBytes(UTF_8));
  }

  public final List<String> listNames(String path) {
    return tree
        .getView()
        .list(path, PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT))
        .entries()
        .stream()
        .map(Entry::name)
        .toList();
  }

  /** Asserts that {@code call} fails with {@code code} and writes nothing. */
  public final void assertRefused(ErrorCode code, String messagePart, ThrowingCallable call) {
    String digest = replica.getSnapshot().getDigest();
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            HometreeException.class, e -> assertThat(e.getCode()).isEqualTo(code))
        .hasMessageContaining(messagePart);
    assertThat(replica.getSnapshot().getDigest()).isEqualTo(digest);
  }

  public static Edit createFieldEdit(Id id, String field, String value) {
    return new Edit(id, Map.of(field, value), List.of(), List.of(), Map.of());
  }

  public static Edit createTagEdit(Id id, List<String> addTags, List<String> removeTags) {
    return new Edit(id, Map.of(), addTags, removeTags, Map.of());
  }
}
