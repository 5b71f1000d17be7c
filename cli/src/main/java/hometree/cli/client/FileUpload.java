package hometree.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.output.CommandException;
import hometree.cli.output.Json;
import hometree.model.ErrorCode;
import hometree.model.Sha256;
import hometree.platform.Platform;
import hometree.runtime.SpooledList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One local file on its way into a managed volume. The host stores it only if it has the SHA-256 of
 * what was read here. A failure to read the file is an {@link UncheckedIOException}.
 */
public final class FileUpload {
  /** Stores an upload that has not begun. */
  public static final SpooledList.Codec<FileUpload> CODEC =
      new SpooledList.Codec<>(
          each ->
              List.of(
                  each.file.toString(),
                  each.name,
                  Long.toString(each.size),
                  each.modified.toString()),
          fields ->
              new FileUpload(
                  Path.of(fields.get(0)),
                  fields.get(1),
                  Long.parseLong(fields.get(2)),
                  Instant.parse(fields.get(3))),
          each -> 512 + 6L * each.file.toString().length());

  /** A smaller file is hashed first and sent whole. A larger one is hashed as it is sent. */
  private static final long MIN_RESUMABLE_BYTES = 32 << 20;

  /** The device reads at most 1 GiB of a request that it has refused. */
  private static final long MAX_PART_BYTES = 512 << 20;

  private static final int BUFFER_BYTES = 256 << 10;

  private final Path file;
  private final String name;
  private final long size;
  private final Instant modified;
  private @Nullable String sha256;
  private long sentBytes;

  /** {@code name} is relative to the tree directory, and may have several segments. */
  public FileUpload(Path file, String name, BasicFileAttributes attributes) {
    this(file, name, attributes.size(), attributes.lastModifiedTime().toInstant());
  }

  private FileUpload(Path file, String name, long size, Instant modified) {
    this.file = file;
    this.name = name;
    this.size = size;
    this.modified = modified;
  }

  public Path getFile() {
    return file;
  }

  public String getName() {
    return name;
  }

  public long getSize() {
    return size;
  }

  /** Returns the bytes that {@link #sendFile} has sent, repeated ones included. */
  public long getSentBytes() {
    return sentBytes;
  }

  /** Returns this file's item in an offer, with its digest once that has been computed. */
  public ObjectNode describeFile() {
    return Json.createObject()
        .put("name", name)
        .put("size", getSize())
        .put("modified", modified.toString())
        .put("sha256", sha256);
  }

  public void computeDigest() {
    if (sha256 == null) {
      FileTime changeTime = readChangeTime();
      MessageDigest digest = Sha256.createDigest();
      hashRange(digest, 0, getSize());
      finishDigest(digest, changeTime);
    }
  }

  /** Sends the bytes from {@code offset}, and returns the acknowledgement. */
  public JsonNode sendFile(
      ApiClient client, String directory, long offset, LongConsumer onProgress) {
    if (getSize() >= MIN_RESUMABLE_BYTES) {
      try {
        JsonNode result = sendParts(client, directory, offset, onProgress);
        if (result != null) {
          return result;
        }
      } catch (CommandException e) {
        // The host's earlier bytes were of another file with this name and size.
        if (!e.hasCode(ErrorCode.EDIT_CONFLICT) && !e.hasCode(ErrorCode.DIGEST_MISMATCH)) {
          throw e;
        }
      }
    }
    computeDigest();
    return client.sendRequest(createRequest(directory, 0, getSize(), null, onProgress));
  }

  /** Returns null if the host has not kept a part. */
  private @Nullable JsonNode sendParts(
      ApiClient client, String directory, long offset, LongConsumer onProgress) {
    FileTime changeTime = readChangeTime();
    MessageDigest digest = Sha256.createDigest();
    hashRange(digest, 0, offset);
    onProgress.accept(offset);
    // The request with the last byte needs the digest.
    long lastOffset = Math.max(offset, getSize() - 1);
    for (long start = offset; start < lastOffset; start += MAX_PART_BYTES) {
      long end = Math.min(start + MAX_PART_BYTES, lastOffset);
      ApiRequest part = createRequest(directory, start, end, digest, onProgress);
      if (client.sendRequest(part.withParameter("offset", start)).path("offset").asLong() != end) {
        return null;
      }
    }
    hashRange(digest, lastOffset, getSize());
    finishDigest(digest, changeTime);
    return client.sendRequest(
        createRequest(directory, lastOffset, getSize(), null, onProgress)
            .withParameter("offset", lastOffset));
  }

  private ApiRequest createRequest(
      String directory,
      long start,
      long end,
      @Nullable MessageDigest digest,
      LongConsumer onProgress) {
    return new ApiRequest("PUT", "/v1/uploads")
        .withParameter("directory", directory)
        .withParameter("name", name)
        .withParameter("size", getSize())
        .withParameter("modified", modified)
        .withParameter("sha256", sha256)
        .withReadTimeout(Duration.ZERO)
        .withContent(
            end - start,
            output ->
                copyRange(
                    start,
                    end,
                    digest == null ? output : new DigestOutputStream(output, digest),
                    count -> {
                      sentBytes += count;
                      onProgress.accept(count);
                    }));
  }

  private void hashRange(MessageDigest digest, long start, long end) {
    try {
      copyRange(
          start, end, new DigestOutputStream(OutputStream.nullOutputStream(), digest), _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable FileTime readChangeTime() {
    try {
      return Platform.detectPlatform().readChangeTime(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Without a ctime, only a second pass shows a write that has kept the size and the mtime. */
  private boolean isUnchanged(byte[] digestValue, @Nullable FileTime changeTime) {
    if (changeTime != null) {
      return changeTime.equals(readChangeTime());
    }
    MessageDigest second = Sha256.createDigest();
    hashRange(second, 0, getSize());
    return MessageDigest.isEqual(digestValue, second.digest());
  }

  /**
   * A file that was written meanwhile would be stored as a mix of two versions.
   *
   * @param changeTime from before the first byte was read
   */
  private void finishDigest(MessageDigest digest, @Nullable FileTime changeTime) {
    byte[] digestValue = digest.digest();
    try {
      BasicFileAttributes current = Files.readAttributes(file, BasicFileAttributes.class);
      if (current.size() != getSize()
          || !current.lastModifiedTime().toInstant().equals(modified)
          || !isUnchanged(digestValue, changeTime)) {
        throw createChangeFailure();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    sha256 = HexFormat.of().formatHex(digestValue);
  }

  /** Throws {@link IOException} if {@code output} fails. */
  private void copyRange(long start, long end, OutputStream output, LongConsumer onProgress)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(end - start, 1, BUFFER_BYTES));
    try (FileChannel channel = openFile()) {
      for (long position = start; position < end; position += buffer.position()) {
        readPart(
            channel,
            buffer.clear().limit((int) Math.min(buffer.capacity(), end - position)),
            position);
        output.write(buffer.array(), 0, buffer.position());
        onProgress.accept(buffer.position());
      }
    }
  }

  private FileChannel openFile() {
    try {
      return FileChannel.open(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void readPart(FileChannel channel, ByteBuffer buffer, long position) {
    try {
      if (channel.read(buffer, position) < 0) {
        throw createChangeFailure();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static IOException createChangeFailure() {
    return new IOException("it changed while it was being read; try again");
  }
}
