package hometree.upload;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.managed.ManagedDirectory;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.upload.Operation.OnConflict;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payloads of an upload stream. Decoding throws {@link MalformedDataException}. */
@SuppressWarnings("EnumOrdinal") // The ordinals are part of the protocol.
final class UploadCodec {
  record Request(Uploader uploader, Operation operation) {}

  private enum Type {
    OFFER,
    WRITE,
    CREATE_DIRECTORY,
    MOVE,
    COPY,
    DELETE,
    LIST_VERSIONS,
    RESTORE_VERSION
  }

  private static final int DIGEST_BYTES = 32;

  private UploadCodec() {}

  static byte[] encodeRequest(Request request) {
    Uploader uploader = request.uploader();
    ByteWriter writer = new ByteWriter().writeId(uploader.volume());
    writePath(writer, uploader.directory()).writeVarint(uploader.quotaBytes());
    return (switch (request.operation()) {
          case Operation.Offer offer ->
              writePath(writeType(writer, Type.OFFER), offer.directory())
                  .writeList(offer.files(), UploadCodec::writeFile)
                  .writeBoolean(offer.skipsKnownMedia());
          case Operation.Write write ->
              writeFile(writeType(writer, Type.WRITE), write.file())
                  .writeVarint(write.onConflict().ordinal())
                  .writeSignedVarint(write.offset())
                  .writeId(write.requiredVersion());
          case Operation.CreateDirectory creation ->
              writePath(writeType(writer, Type.CREATE_DIRECTORY), creation.path())
                  .writeBoolean(creation.createsParents());
          case Operation.Move move ->
              writePath(writePath(writeType(writer, Type.MOVE), move.source()), move.path())
                  .writeBoolean(move.replaces())
                  .writeId(move.requiredVersion());
          case Operation.Copy copy ->
              writePath(writePath(writeType(writer, Type.COPY), copy.source()), copy.path())
                  .writeBoolean(copy.replaces())
                  .writeBoolean(copy.isRecursive())
                  .writeId(copy.requiredVersion());
          case Operation.Delete deletion ->
              writePath(
                      writePath(writeType(writer, Type.DELETE), deletion.path()),
                      deletion.requestedPath())
                  .writeId(deletion.requiredVersion());
          case Operation.ListVersions query ->
              writePath(writeType(writer, Type.LIST_VERSIONS), query.path())
                  .writeVarint(query.offset())
                  .writeVarint(query.limit());
          case Operation.RestoreVersion restoration ->
              writePath(writeType(writer, Type.RESTORE_VERSION), restoration.path())
                  .writeString(restoration.version());
          // The protocol lacks it, so that a stolen member cannot destroy the last copy of a file.
          case Operation.DeleteVersion _ ->
              throw new IllegalArgumentException("only the host deletes versions");
        })
        .toByteArray();
  }

  static Request decodeRequest(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    Uploader uploader = new Uploader(reader.readId(), readPath(reader), reader.readVarint());
    Operation operation =
        switch (readEnum(reader, Type.values())) {
          case OFFER ->
              new Operation.Offer(
                  readPath(reader), reader.readList(UploadCodec::readFile), reader.readBoolean());
          case WRITE ->
              new Operation.Write(
                  readFile(reader),
                  readEnum(reader, OnConflict.values()),
                  reader.readSignedVarint(),
                  reader.readId());
          case CREATE_DIRECTORY ->
              new Operation.CreateDirectory(readPath(reader), reader.readBoolean());
          case MOVE ->
              new Operation.Move(
                  readPath(reader), readPath(reader), reader.readBoolean(), reader.readId());
          case COPY ->
              new Operation.Copy(
                  readPath(reader),
                  readPath(reader),
                  reader.readBoolean(),
                  reader.readBoolean(),
                  reader.readId());
          case DELETE -> new Operation.Delete(readPath(reader), readPath(reader), reader.readId());
          case LIST_VERSIONS ->
              new Operation.ListVersions(
                  readPath(reader),
                  reader.readCount(Integer.MAX_VALUE),
                  reader.readCount(Operation.ListVersions.MAX_LIMIT));
          case RESTORE_VERSION ->
              new Operation.RestoreVersion(readPath(reader), reader.readString());
        };
    reader.expectEnd();
    return new Request(uploader, operation);
  }

  static byte[] encodeReply(Reply reply) {
    return new ByteWriter()
        .writeList(
            reply.outcomes(),
            (writer, outcome) ->
                writeDigest(
                    writePath(writer.writeVarint(outcome.status().ordinal()), outcome.path())
                        .writeId(outcome.id())
                        .writeVarint(outcome.byteCount()),
                    outcome.sha256()))
        .writeList(reply.revisions(), ByteWriter::writeId)
        .writeList(
            reply.versions(),
            (writer, version) ->
                writePath(writer.writeString(version.id()), version.path())
                    .writeVarint(version.size())
                    .writeSignedVarint(version.modifiedMillis())
                    .writeSignedVarint(version.replacedMillis()))
        .toByteArray();
  }

  static Reply decodeReply(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    Reply reply =
        new Reply(
            reader.readList(item ->
                new Outcome(
                    readEnum(item, Outcome.Status.values()),
                    readPath(item),
                    item.readId(),
                    item.readVarint(),
                    readDigest(item))),
            reader.readList(ByteReader::readId),
            reader.readList(item ->
                new Version(
                    item.readString(),
                    readPath(item),
                    item.readVarint(),
                    item.readSignedVarint(),
                    item.readSignedVarint())));
    reader.expectEnd();
    return reply;
  }

  private static ByteWriter writeType(ByteWriter writer, Type type) {
    return writer.writeVarint(type.ordinal());
  }

  private static <T> T readEnum(ByteReader reader, T[] values) {
    return values[reader.readCount(values.length - 1)];
  }

  private static ByteWriter writeFile(ByteWriter writer, FileOffer file) {
    writePath(writer, file.path())
        .writeSignedVarint(file.size())
        .writeSignedVarint(file.modifiedMillis());
    return writeDigest(writer, file.sha256());
  }

  private static FileOffer readFile(ByteReader reader) {
    FileOffer file =
        new FileOffer(
            readPath(reader),
            reader.readSignedVarint(),
            reader.readSignedVarint(),
            readDigest(reader));
    if (file.size() < FileOffer.UNKNOWN_SIZE || file.size() > FileOffer.MAX_SIZE) {
      throw new MalformedDataException("a file has the size " + file.size());
    }
    return file;
  }

  private static ByteWriter writeDigest(ByteWriter writer, @Nullable String sha256) {
    return writer.writeBytes(sha256 == null ? new byte[0] : HexFormat.of().parseHex(sha256));
  }

  private static @Nullable String readDigest(ByteReader reader) {
    byte[] digest = reader.readBytes();
    if (digest.length != 0 && digest.length != DIGEST_BYTES) {
      throw new MalformedDataException("a digest has " + digest.length + " bytes");
    }
    return digest.length == 0 ? null : HexFormat.of().formatHex(digest);
  }

  private static ByteWriter writePath(ByteWriter writer, VolumePath path) {
    return writer.writeList(path.getNames(), (item, name) -> item.writeBytes(name.bytes()));
  }

  private static VolumePath readPath(ByteReader reader) {
    List<FileName> names = reader.readList(item -> new FileName(item.readBytes()));
    if (names.size() > ManagedDirectory.MAX_PATH_BYTES
        || !names.stream().allMatch(FileName::isValid)) {
      throw new MalformedDataException("a path has an invalid name, or too many");
    }
    return VolumePath.ofSuffix(names, 0);
  }
}
