package hometree.content.peer;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.content.ChunkReader;
import hometree.content.OpenedFile;
import hometree.content.OwnerBehindException;
import hometree.content.cache.ContentKey;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.time.Duration;
import java.util.Arrays;

/**
 * The messages on a content stream. The client sends requests, which may be pipelined, and the
 * server answers them in order. A stream has at most one open file. See {@link FrameChannel} for
 * framing.
 */
public final class Protocol {
  static final int VERSION = 3;

  /** The limit of promise P2. */
  public static final Duration PROMISED_REFUSAL_TIME = Duration.ofSeconds(3);

  /** When a device has sent nothing for this long during a request, other devices are asked. */
  public static final Duration SILENCE_TIMEOUT = Duration.ofMillis(1200);

  /**
   * A device that has sent nothing for this long during a request is unreachable. It leaves 1.2 s
   * of the promised 3 s for a busy machine and the interface that reports it.
   */
  public static final Duration REFUSAL_TIMEOUT = Duration.ofMillis(1800);

  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  /** How long a device that sends heartbeats may take for one request, as to spin up a disk. */
  public static final Duration BUSY_TIMEOUT = Duration.ofSeconds(60);

  /** The server closes a stream after this long without a request. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  public static final int MAX_DIGESTS_PER_REQUEST = 256;

  static final int MAX_REQUEST_BYTES = 16 << 10;
  static final int MAX_RESPONSE_BYTES = 4 << 20;

  /** 16 TiB, which keeps chunk indexes within an {@code int}. */
  static final long MAX_FILE_BYTES = 1L << 44;

  private static final int MAX_ERROR_CHARACTERS = 2000;
  private static final String OWNER_BEHIND_NAME = "OWNER_BEHIND";

  /** Ordinals are part of the protocol. */
  enum FrameType {
    /**
     * File ID and listed revision ID. The result is the permissions, the owner's current revision,
     * and a byte that is 1 if cached chunks need {@link #VERIFY_CHUNKS}.
     */
    OPEN_NEWEST,
    /** A content key, served from a volume or the cache. The result is the permissions. */
    OPEN_EXACT,
    /** Aligned position and length. The answer is {@link #DATA}, cut at the end of the file. */
    READ,
    /** Closes the open file. Has no answer. */
    RELEASE,
    /** A content key. The result is the SHA-256 digest. */
    DIGEST,
    /** A content key. The result is a JPEG image. */
    THUMBNAIL,
    /** The answer to the first request of a stream for which the server has no room. Is empty. */
    BUSY,
    /**
     * Sent on receipt of any request but READ and RELEASE, and periodically while working. Its
     * payload is padding.
     */
    HEARTBEAT,
    RESULT,
    /** One checksum per chunk, then the bytes. */
    DATA,
    /** Error code name and message, in place of a result or data. */
    ERROR,
    /** As {@link #DIGEST}, but the file is read even if its digest is recorded. */
    VERIFY_DIGEST,
    /**
     * A content key, an aligned position and a list of chunk checksums, which the owner compares
     * with its disk. The result is empty.
     */
    VERIFY_CHUNKS,
    /**
     * A list of content keys, whose digests the owner records in one commit. It skips the files
     * that it cannot read. The result is empty.
     */
    RECORD_DIGESTS,
    /** A query of the catalog of a backup. The result is a page of its files. */
    BACKUP_QUERY,
    /** As {@link #DIGEST}, but the result is that of the bytes that a read returns now. */
    HASH_COPY,
    /** A content key, whose status the owner compares with its record. The result is empty. */
    CONFIRM_COPY,
    /**
     * A content key, a managed volume's ID, and whether to read all of its backup there. The result
     * is then the SHA-256 digest, and otherwise empty.
     */
    CHECK_BACKUP,
    /** As {@link #OPEN_NEWEST}. On a metered link it and its reads fail with {@code FORBIDDEN}. */
    OPEN_FOR_BACKUP
  }

  private Protocol() {}

  static ByteWriter encodeKey(ContentKey key) {
    return writeKey(new ByteWriter(), key);
  }

  static ByteWriter writeKey(ByteWriter writer, ContentKey key) {
    return writer.writeId(key.file()).writeId(key.version()).writeVarint(key.size());
  }

  static ContentKey decodeKey(ByteReader reader) {
    return new ContentKey(reader.readId(), reader.readId(), readPosition(reader));
  }

  static long readPosition(ByteReader reader) {
    long position = reader.readVarint();
    if (position < 0 || position > MAX_FILE_BYTES) {
      throw new MalformedDataException("position " + position + " exceeds " + MAX_FILE_BYTES);
    }
    return position;
  }

  static byte[] encodeOpenedFile(OpenedFile file) {
    return writeRevision(encodePermissions(file.reader()), file.revision())
        .writeByte(file.reader().mayHideWrites() ? 1 : 0)
        .toByteArray();
  }

  static ByteWriter writeRevision(ByteWriter writer, Revision revision) {
    Body body = revision.body();
    return writer
        .writeId(revision.id())
        .writeSignedVarint(revision.timestamp())
        .writeId(body.parent())
        .writeBytes(body.data())
        .writeVarint(body.size())
        .writeSignedVarint(body.modifiedMillis())
        .writeSignedVarint(body.takenSeconds())
        .writeId(body.contentVersion());
  }

  static ByteWriter encodePermissions(ChunkReader reader) {
    return new ByteWriter().writeVarint(reader.getPermissions());
  }

  static int decodePermissions(ByteReader reader) {
    return reader.readCount(0777);
  }

  static Revision decodeRevision(Id file, ByteReader reader) {
    return new Revision(
        RecordKey.ofEntity(file),
        reader.readId(),
        reader.readSignedVarint(),
        new Body(
            RecordType.FILE,
            false,
            reader.readId(),
            reader.readBytes(),
            readPosition(reader),
            reader.readSignedVarint(),
            reader.readSignedVarint(),
            reader.readId()));
  }

  public static byte[] encodeError(HometreeException error) {
    String message = error.getMessage();
    return new ByteWriter()
        .writeString(
            error instanceof OwnerBehindException ? OWNER_BEHIND_NAME : error.getCode().name())
        .writeString(message.substring(0, Math.min(message.length(), MAX_ERROR_CHARACTERS)))
        .toByteArray();
  }

  public static HometreeException decodeError(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    String name = reader.readString();
    if (name.equals(OWNER_BEHIND_NAME)) {
      return new OwnerBehindException(reader.readString());
    }
    ErrorCode code =
        Arrays.stream(ErrorCode.values())
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElse(ErrorCode.OWNER_UNREACHABLE);
    return new HometreeException(code, reader.readString());
  }
}
