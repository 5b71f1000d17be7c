package hometree.cli.client;

import hometree.cli.output.CommandException;
import hometree.http.ContentSender;
import hometree.model.ErrorCode;
import hometree.mount.MountSource;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.time.Instant;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads exactly one content version of a file through the API, or fails. Sequential reads share one
 * response; a seek, or an interrupted response, starts a range request on the same version.
 */
public final class RemoteFile implements MountSource.OpenFile {
  private static final int COPY_BUFFER_BYTES = 256 * 1024;

  private final ApiClient client;
  private final ApiRequest request;
  private final String path;
  private final long size;
  private final Instant modified;
  private final int permissions;
  private final String entityTag;
  private final @Nullable String revision;
  private @Nullable HttpURLConnection response;
  private long responsePosition;

  /** Sends {@code request}, a content request; {@code path} names the file in messages. */
  public RemoteFile(ApiClient client, ApiRequest request, String path) {
    // A client that sends validators needs no record of its unfinished responses on the device.
    HttpURLConnection firstResponse = client.openResponse(request.withHeader("If-Match", "*"));
    this.client = client;
    this.request = request;
    this.path = path;
    this.response = firstResponse;
    this.size = firstResponse.getContentLengthLong();
    this.modified =
        Instant.ofEpochMilli(firstResponse.getHeaderFieldDate(ContentSender.MODIFIED_HEADER, 0));
    this.permissions =
        Integer.parseInt(
            Objects.requireNonNullElse(
                firstResponse.getHeaderField(ContentSender.PERMISSIONS_HEADER), "644"),
            8);
    this.entityTag = String.valueOf(firstResponse.getHeaderField("ETag"));
    this.revision = firstResponse.getHeaderField("Hometree-Revision");
    if (size < 0) {
      firstResponse.disconnect();
      throw new CommandException("cannot read " + path + ": the response has no Content-Length");
    }
  }

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public String getVersion() {
    return entityTag;
  }

  @Override
  public Instant getModified() {
    return modified;
  }

  /** Returns the permission bits on the owner's disk; the user can always read the copy. */
  public int getPermissions() {
    return permissions | 0400;
  }

  public @Nullable String getRevision() {
    return revision;
  }

  /**
   * Copies the whole file.
   *
   * @param progressListener receives the number of bytes copied so far
   * @throws IOException only if {@code output} throws it
   */
  public void copyTo(OutputStream output, LongConsumer progressListener) throws IOException {
    byte[] buffer = new byte[(int) Math.min(size, COPY_BUFFER_BYTES)];
    for (long position = 0; position < size; ) {
      int length = (int) Math.min(size - position, buffer.length);
      readFully(position, buffer, length);
      output.write(buffer, 0, length);
      position += length;
      progressListener.accept(position);
    }
  }

  @Override
  public synchronized void readFully(long position, byte[] target, int length) {
    for (int offset = 0; offset < length; ) {
      int count = responsePosition == position + offset ? readResponse(target, offset, length) : -1;
      if (count < 0) {
        // If the response was cut short, this request's refusal names the cause.
        requestRange(position + offset);
        count = readResponse(target, offset, length);
      }
      if (count < 0) {
        throw CommandException.ofProblem(
            ErrorCode.OWNER_UNREACHABLE.getWireName(),
            "cannot read %s: the transfer stopped at byte %d of %d; try again"
                .formatted(path, responsePosition, size));
      }
      offset += count;
      responsePosition += count;
    }
  }

  /** Returns -1 if the response has ended, whether in order or not. */
  private int readResponse(byte[] target, int startOffset, int endOffset) {
    try {
      return response == null
          ? -1
          : response.getInputStream().read(target, startOffset, endOffset - startOffset);
    } catch (IOException e) {
      return -1;
    }
  }

  private void requestRange(long position) {
    close();
    request.withHeader("Range", "bytes=" + position + "-").withHeader("If-Range", entityTag);
    // The entity tag is the content version, which the device can refuse without asking the owner.
    request.withParameter("revision", entityTag.replace("\"", ""));
    HttpURLConnection rangeResponse;
    try {
      rangeResponse = client.openResponse(request);
    } catch (CommandException e) {
      throw e.hasCode(ErrorCode.REVISION_CHANGED)
          ? createChangeError(" (" + e.getMessage() + ")")
          : e;
    }
    if (!entityTag.equals(rangeResponse.getHeaderField("ETag"))
        || rangeResponse.getContentLengthLong() != size - position) {
      rangeResponse.disconnect();
      throw createChangeError("");
    }
    response = rangeResponse;
    responsePosition = position;
  }

  private CommandException createChangeError(String detail) {
    return CommandException.ofProblem(
        ErrorCode.REVISION_CHANGED.getWireName(),
        "cannot read " + path + ": it changed during the transfer; try again" + detail);
  }

  @Override
  public synchronized void close() {
    // A response that was read to its end has already returned its connection to the pool.
    if (response != null && (responsePosition < size || size == 0)) {
      response.disconnect();
    }
    response = null;
  }
}
