package hometree.tree.identity;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code file} that a limited client saw when it edited that file, which it could
 * reach only by that content. Such an edit grants no other content.
 *
 * @param sha256 null if {@code contentVersion} had not been hashed
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared as a record.
public record ContentBinding(Id file, Id contentVersion, byte @Nullable [] sha256) {
  /** Followed by the field of the annotation whose revision is {@link Body#contentVersion}. */
  private static final String FIELD_PREFIX = "bound:";

  /** Returns the binding of the annotation's revision {@code edit}, or null. */
  public static @Nullable ContentBinding findBinding(ReplicaSnapshot snapshot, Revision edit) {
    return Stream.ofNullable(snapshot.findState(createKey(edit)))
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()))
        .map(Revision::body)
        .filter(body -> body.contentVersion().equals(edit.id()))
        .map(ContentBinding::decodeBody)
        .findFirst()
        .orElse(null);
  }

  /** Gives each annotation among {@code revisions} the binding that its component has, if any. */
  public static void writeBindings(
      Transaction transaction, List<Revision> revisions, List<ContentBinding> bindings) {
    Map<Id, ContentBinding> bindingsByMember = new HashMap<>();
    for (ContentBinding binding : bindings) {
      Component.of(transaction.getSnapshot(), binding.file())
          .listMembers()
          .forEach(member -> bindingsByMember.put(member, binding));
    }
    for (Revision revision : revisions) {
      ContentBinding binding = bindingsByMember.get(revision.key().subject());
      if (binding != null
          && Fields.isAnnotation(revision.key().field())
          && !revision.body().isMarker()) {
        binding.writeTo(transaction, revision);
      }
    }
  }

  void writeTo(Transaction transaction, Revision edit) {
    ByteWriter writer = new ByteWriter().writeId(contentVersion);
    byte[] data = (sha256 == null ? writer : writer.writeBytes(sha256)).toByteArray();
    transaction.putResolved(
        createKey(edit),
        new Body(RecordType.PROPERTY, false, file, data, 0, 0, Body.NO_DATE, edit.id()));
  }

  private static ContentBinding decodeBody(Body body) {
    ByteReader reader = new ByteReader(body.data());
    Id contentVersion = reader.readId();
    return new ContentBinding(
        body.parent(), contentVersion, reader.hasRemaining() ? reader.readBytes() : null);
  }

  private static RecordKey createKey(Revision edit) {
    return new RecordKey(edit.key().subject(), FIELD_PREFIX + edit.key().field());
  }
}
