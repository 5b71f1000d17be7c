package hometree.sync.peer;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.Body;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.store.log.Batch;
import hometree.store.log.ChunkCodec;
import hometree.store.log.Manifest;
import hometree.store.log.StreamChains;
import hometree.sync.peer.Message.BatchRequest;
import hometree.sync.peer.Message.BatchResponse;
import hometree.sync.peer.Message.CheckpointUnavailable;
import hometree.sync.peer.Message.ChunkRequest;
import hometree.sync.peer.Message.ChunkResponse;
import hometree.sync.peer.Message.Confirmed;
import hometree.sync.peer.Message.Have;
import hometree.sync.peer.Message.HeaderRequest;
import hometree.sync.peer.Message.Headers;
import hometree.sync.peer.Message.Hello;
import hometree.sync.peer.Message.Holders;
import hometree.sync.peer.Message.ManifestRequest;
import hometree.sync.peer.Message.ManifestResponse;
import hometree.sync.peer.Message.Offer;
import hometree.sync.peer.Message.Outcome;
import hometree.sync.peer.Message.PaddingRequest;
import hometree.sync.peer.Message.PaddingResponse;
import hometree.sync.peer.Message.Ping;
import hometree.sync.peer.Message.Pong;
import hometree.sync.peer.Message.Probe;
import hometree.sync.peer.Message.Push;
import hometree.sync.peer.Message.RecordRequest;
import hometree.sync.peer.Message.RecordResponse;
import hometree.sync.peer.Message.Skew;
import hometree.sync.peer.Message.Skews;
import hometree.sync.peer.Message.Status;

/** Converts messages to and from frames: a type byte, then the components in order. */
@SuppressWarnings("EnumOrdinal") // The order of the constants of Outcome and Probe is the format.
public final class MessageCodec {
  private static final int HELLO = 1;
  private static final int STATUS = 2;
  private static final int HAVE = 3;
  private static final int HEADER_REQUEST = 4;
  private static final int HEADERS = 5;
  private static final int BATCH_REQUEST = 6;
  private static final int BATCH_RESPONSE = 7;
  private static final int PUSH = 8;
  private static final int MANIFEST_REQUEST = 9;
  private static final int MANIFEST_RESPONSE = 10;
  private static final int CHUNK_REQUEST = 11;
  private static final int CHUNK_RESPONSE = 12;
  private static final int CHECKPOINT_UNAVAILABLE = 13;
  private static final int RECORD_REQUEST = 14;
  private static final int RECORD_RESPONSE = 15;
  private static final int PING = 16;
  private static final int PONG = 17;
  private static final int HOLDERS = 18;
  private static final int CONFIRMED = 19;
  private static final int PADDING_REQUEST = 20;
  private static final int PADDING_RESPONSE = 21;
  private static final int SKEWS = 22;
  private static final int OFFER = 23;

  private MessageCodec() {}

  public static byte[] encode(Message message) {
    ByteWriter out = new ByteWriter();
    switch (message) {
      case Hello m ->
          writeStatus(
              out.writeByte(HELLO)
                  .writeVector(m.vector())
                  .writeVector(m.confirmed())
                  .writeLong(m.runId()),
              m.status());
      case Status m -> writeStatus(out.writeByte(STATUS), m);
      case Have m -> out.writeByte(HAVE).writeVector(m.entries());
      case Offer m -> out.writeByte(OFFER).writeId(m.last());
      case HeaderRequest m ->
          out.writeByte(HEADER_REQUEST)
              .writeList(m.streams(), ByteWriter::writeLong)
              .writeVarint(m.depth());
      case Headers m ->
          StreamChains.writeHeaders(out.writeByte(HEADERS), StreamChains.sortHeaders(m.headers()));
      case BatchRequest m ->
          out.writeByte(BATCH_REQUEST)
              .writeId(m.first())
              .writeVarint(m.changeCount())
              .writeVarint(m.creditBytes())
              .writeVarint(m.heldSequence())
              .writeBoolean(m.isLinkFast())
              .writeBoolean(m.acceptsStripped());
      case BatchResponse m ->
          out.writeByte(BATCH_RESPONSE)
              .writeId(m.first())
              .writeVarint(m.outcome().ordinal())
              .writeList(m.batches(), (writer, batch) -> writer.writeBytes(batch.getBytes()));
      case Ping m -> out.writeByte(PING).writeLong(m.sentAtNanos());
      case Pong m -> out.writeByte(PONG).writeLong(m.sentAtNanos()).writeLong(m.receivedAtNanos());
      case PaddingRequest _ -> out.writeByte(PADDING_REQUEST);
      case PaddingResponse _ ->
          out.writeByte(PADDING_RESPONSE).writeBytes(new byte[PaddingResponse.BYTE_COUNT]);
      case Holders m ->
          out.writeByte(HOLDERS).writeId(m.last()).writeList(m.runIds(), ByteWriter::writeLong);
      case Skews m ->
          out.writeByte(SKEWS).writeList(m.skews(), (writer, skew) -> skew.writeTo(writer));
      case Confirmed m ->
          out.writeByte(CONFIRMED).writeDeviceId(m.device()).writeVector(m.vector());
      case Push m -> out.writeByte(PUSH).writeBytes(m.batch().getBytes());
      case ManifestRequest m ->
          out.writeByte(MANIFEST_REQUEST).writeVector(m.required()).writeVarint(m.minChangeCount());
      case ManifestResponse m -> out.writeByte(MANIFEST_RESPONSE).writeBytes(m.manifest().encode());
      case ChunkRequest m -> writeChunkRequest(out.writeByte(CHUNK_REQUEST), m);
      case ChunkResponse m ->
          writeChunkRequest(out.writeByte(CHUNK_RESPONSE), m.request()).writeBytes(m.bytes());
      case CheckpointUnavailable _ -> out.writeByte(CHECKPOINT_UNAVAILABLE);
      case RecordRequest m ->
          out.writeByte(RECORD_REQUEST)
              .writeVector(m.vector())
              .writeList(m.bucketSums(), ByteWriter::writeLong);
      case RecordResponse m ->
          out.writeByte(RECORD_RESPONSE)
              .writeVector(m.vector())
              .writeList(m.buckets(), (writer, bucket) -> writer.writeVarint(bucket))
              .writeList(m.leaves(), MessageCodec::writeRevision);
    }
    return out.toByteArray();
  }

  /** Returns whether {@code frame} has a type from 128 on, which a later version may add. */
  public static boolean isOptional(byte[] frame) {
    return frame.length > 0 && frame[0] < 0;
  }

  /** Decodes {@code frame} and verifies its checksums. Throws {@link MalformedDataException}. */
  public static Message decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    int type = in.readByte();
    Message message =
        switch (type) {
          case HELLO -> new Hello(in.readVector(), in.readVector(), in.readLong(), readStatus(in));
          case STATUS -> readStatus(in);
          case HAVE -> new Have(in.readVector());
          case OFFER -> new Offer(in.readId());
          case HEADER_REQUEST ->
              new HeaderRequest(
                  in.readList(ByteReader::readLong), in.readCount(HeaderRequest.MAX_DEPTH));
          case HEADERS -> new Headers(StreamChains.readHeaders(in));
          case BATCH_REQUEST ->
              new BatchRequest(
                  in.readId(),
                  in.readCount(Integer.MAX_VALUE),
                  in.readCount(Integer.MAX_VALUE),
                  in.readVarint(),
                  in.readBoolean(),
                  in.readBoolean());
          case BATCH_RESPONSE ->
              new BatchResponse(
                  in.readId(),
                  Outcome.values()[in.readCount(Outcome.values().length - 1)],
                  in.readList(reader -> new Batch(reader.readBytes())));
          case PING -> new Ping(in.readLong());
          case PONG -> new Pong(in.readLong(), in.readLong());
          case PADDING_REQUEST -> new PaddingRequest();
          case PADDING_RESPONSE -> {
            var _ = in.readBytes();
            yield new PaddingResponse();
          }
          case HOLDERS -> new Holders(in.readId(), in.readList(ByteReader::readLong));
          case SKEWS -> new Skews(in.readList(Skew::readFrom));
          case CONFIRMED -> new Confirmed(in.readDeviceId(), in.readVector());
          case PUSH -> new Push(new Batch(in.readBytes()));
          case MANIFEST_REQUEST -> new ManifestRequest(in.readVector(), in.readVarint());
          case MANIFEST_RESPONSE -> new ManifestResponse(Manifest.decode(in.readBytes()));
          case CHUNK_REQUEST -> readChunkRequest(in);
          case CHUNK_RESPONSE -> readChunkResponse(in);
          case CHECKPOINT_UNAVAILABLE -> new CheckpointUnavailable();
          case RECORD_REQUEST ->
              new RecordRequest(in.readVector(), in.readList(ByteReader::readLong));
          case RECORD_RESPONSE ->
              new RecordResponse(
                  in.readVector(),
                  in.readList(reader -> reader.readCount(Integer.MAX_VALUE)),
                  in.readList(MessageCodec::readRevision));
          default -> throw new MalformedDataException("unknown message type " + type);
        };
    in.expectEnd();
    return message;
  }

  private static void writeStatus(ByteWriter out, Status status) {
    out.writeSignedVarint(status.wallClockMillis())
        .writeBoolean(status.isRecovering())
        .writeBoolean(status.hasFastLink())
        .writeLong(status.leafHashSum())
        .writeVarint(status.changeCount())
        .writeList(status.blockers(), ByteWriter::writeId)
        .writeVector(status.unappliedChanges())
        .writeList(status.knownMembers(), ByteWriter::writeDeviceId)
        .writeVarint(status.probe().ordinal());
  }

  private static Status readStatus(ByteReader in) {
    return new Status(
        in.readSignedVarint(),
        in.readBoolean(),
        in.readBoolean(),
        in.readLong(),
        in.readVarint(),
        in.readList(ByteReader::readId),
        in.readVector(),
        in.readList(ByteReader::readDeviceId),
        Probe.values()[in.readCount(Probe.values().length - 1)]);
  }

  private static void writeRevision(ByteWriter out, Revision revision) {
    Body body = revision.body();
    out.writeId(revision.key().subject())
        .writeString(revision.key().field())
        .writeId(revision.id())
        .writeLong(revision.timestamp())
        .writeVarint(body.type().getCode())
        .writeBoolean(body.deleted())
        .writeId(body.parent())
        .writeBytes(body.data())
        .writeLong(body.size())
        .writeLong(body.modifiedMillis())
        .writeLong(body.takenSeconds())
        .writeId(body.contentVersion());
  }

  private static Revision readRevision(ByteReader in) {
    return new Revision(
        new RecordKey(in.readId(), in.readString()),
        in.readId(),
        in.readLong(),
        new Body(
            RecordType.fromCode(in.readCount(RecordType.PROPERTY.getCode())),
            in.readBoolean(),
            in.readId(),
            in.readBytes(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readId()));
  }

  private static ByteWriter writeChunkRequest(ByteWriter out, ChunkRequest request) {
    return out.writeLong(request.checkpointId())
        .writeVarint(request.index())
        .writeVector(request.held())
        .writeBoolean(request.acceptsStripped());
  }

  private static ChunkRequest readChunkRequest(ByteReader in) {
    return new ChunkRequest(
        in.readLong(), in.readCount(Integer.MAX_VALUE), in.readVector(), in.readBoolean());
  }

  private static ChunkResponse readChunkResponse(ByteReader in) {
    ChunkRequest request = readChunkRequest(in);
    byte[] bytes = in.readBytes();
    ChunkCodec.verify(request.checkpointId(), request.index(), bytes);
    return new ChunkResponse(request, bytes);
  }
}
