package hometree.webdav;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Queue;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.io.Content;
import org.jspecify.annotations.Nullable;

/**
 * Streams the files of a {@code multipart/form-data} body, without storing them. As a stream, it is
 * the content of the current file. A malformed or truncated form is an {@code INVALID_REQUEST}.
 */
final class FormParts extends InputStream {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_HEADER_BYTES = 16 << 10;

  private sealed interface Event {}

  private record FileStart(String name) implements Event {}

  private record Bytes(ByteBuffer content) implements Event {}

  private enum Boundary implements Event {
    PART_END,
    FORM_END
  }

  private final class Listener extends MultiPart.AbstractPartsListener {
    @Override
    public void onPartHeaders() {
      String name = getFileName();
      if (name != null && !name.isEmpty()) {
        // Some clients send the file's whole path.
        int start = Math.max(name.lastIndexOf('/'), name.lastIndexOf('\\')) + 1;
        events.add(new FileStart(name.substring(start)));
      }
    }

    @Override
    public void onPartContent(Content.Chunk chunk) {
      ByteBuffer content =
          ByteBuffer.allocate(chunk.remaining()).put(chunk.getByteBuffer().slice());
      events.add(new Bytes(content.flip()));
    }

    @Override
    public void onPart(String name, String fileName, HttpFields headers) {
      events.add(Boundary.PART_END);
    }

    @Override
    public void onComplete() {
      events.add(Boundary.FORM_END);
    }

    @Override
    public void onFailure(Throwable cause) {
      failure = cause;
    }
  }

  private final InputStream body;
  private final MultiPart.Parser parser;
  private final Queue<Event> events = new ArrayDeque<>();
  private @Nullable Throwable failure;

  FormParts(@Nullable String contentType, InputStream body) {
    String boundary = isForm(contentType) ? MultiPart.extractBoundary(contentType) : null;
    if (boundary == null || boundary.isEmpty()) {
      throw new HometreeException(
          ErrorCode.UNSUPPORTED_MEDIA,
          "POST takes a multipart/form-data body; send a plain file with PUT to its own address");
    }
    this.body = body;
    parser = new MultiPart.Parser(boundary, new Listener());
    parser.setPartHeadersMaxLength(MAX_HEADER_BYTES);
  }

  static boolean isForm(@Nullable String contentType) {
    return contentType != null
        && contentType.toLowerCase(Locale.ROOT).startsWith("multipart/form-data");
  }

  /** Advances to the next file, past other fields, and returns its name, or null at the end. */
  @Nullable String readNextFileName() throws IOException {
    while (peekEvent() != Boundary.FORM_END) {
      if (events.remove() instanceof FileStart file) {
        return file.name();
      }
    }
    return null;
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    while (peekEvent() instanceof Bytes(ByteBuffer content)) {
      if (content.hasRemaining()) {
        int count = Math.min(length, content.remaining());
        content.get(target, offset, count);
        return count;
      }
      events.remove();
    }
    return -1;
  }

  private Event peekEvent() throws IOException {
    while (events.isEmpty()) {
      if (failure != null) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST, "the form is malformed: " + failure.getMessage(), failure);
      }
      byte[] bytes = body.readNBytes(BUFFER_BYTES);
      parser.parse(Content.Chunk.from(ByteBuffer.wrap(bytes), /* last= */ bytes.length == 0));
      if (bytes.length == 0 && events.isEmpty() && failure == null) {
        failure = new IOException("it ends before its last boundary");
      }
    }
    return events.element();
  }
}
