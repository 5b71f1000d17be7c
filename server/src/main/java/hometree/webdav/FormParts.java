package hometree.webdav;

import hometree.http.VerifiedBodies;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.io.Content;
import org.jspecify.annotations.Nullable;

/**
 * Streams the files of a {@code multipart/form-data} body, without storing them. A malformed or
 * truncated form is an {@code INVALID_REQUEST}.
 */
final class FormParts {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_HEADER_BYTES = 16 << 10;

  /** Some Android apps give a text field the form's own type, without a boundary. */
  private static final Pattern FIELD_TYPE =
      Pattern.compile("(?i)text/|multipart/form-data|application/(json|xml|x-www-form-urlencoded)");

  /** The type of a token or a checksum that an app adds as bytes. Longer content is a file. */
  private static final Pattern BINARY_TYPE = Pattern.compile("(?i)application/octet-stream");

  private static final int MAX_BINARY_FIELD_BYTES = 512;

  private static final Pattern FILE_NAME = Pattern.compile("(?i);\\s*filename");

  private sealed interface Event {}

  private record PartStart(@Nullable String fileName, HttpFields headers) implements Event {}

  private record Bytes(ByteBuffer content) implements Event {}

  private enum Boundary implements Event {
    PART_END,
    FORM_END
  }

  private final class Listener extends MultiPart.AbstractPartsListener {
    private HttpFields.Mutable partHeaders = HttpFields.build();

    @Override
    public void onPartHeader(String name, String value) {
      super.onPartHeader(name, value);
      partHeaders.add(name, value);
    }

    @Override
    public void onPartHeaders() {
      events.add(new PartStart(getFileName(), partHeaders));
      partHeaders = HttpFields.build();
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

  /** The content of the current part. */
  private final class PartContent extends InputStream {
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
  }

  private final InputStream body;
  private final boolean isNested;
  private final MultiPart.Parser parser;
  private final Queue<Event> events = new ArrayDeque<>();
  private @Nullable Throwable failure;
  private InputStream file = InputStream.nullInputStream();

  /** The files of one field, as RFC 7578 section 4.3 describes. */
  private @Nullable FormParts nested;

  FormParts(@Nullable String contentType, InputStream body) {
    this(isForm(contentType) ? MultiPart.extractBoundary(contentType) : null, body, false);
  }

  private FormParts(@Nullable String boundary, InputStream body, boolean isNested) {
    if (boundary == null || boundary.isEmpty()) {
      throw new HometreeException(
          ErrorCode.UNSUPPORTED_MEDIA,
          "POST takes a multipart/form-data body; send a plain file with PUT to its own address");
    }
    this.body = body;
    this.isNested = isNested;
    parser = new MultiPart.Parser(boundary, new Listener());
    parser.setPartHeadersMaxLength(MAX_HEADER_BYTES);
    parser.setMaxParts(Long.MAX_VALUE);
  }

  static boolean isForm(@Nullable String contentType) {
    return contentType != null
        && contentType.toLowerCase(Locale.ROOT).startsWith("multipart/form-data");
  }

  /** Advances to the next file, past other fields, and returns its name, or null at the end. */
  @Nullable String readNextFileName() throws IOException {
    while (true) {
      String name = nested == null ? null : nested.readNextFileName();
      if (name != null) {
        return name;
      }
      nested = null;
      if (peekEvent() == Boundary.FORM_END) {
        return null;
      }
      if (events.remove() instanceof PartStart part) {
        if (part.fileName() != null && !part.fileName().isEmpty()) {
          file = VerifiedBodies.verifyBody(part.headers()::get, new PartContent());
          // Browsers and curl escape a quote in this way, and no other printable character.
          return removeDirectories(part.fileName()).replace("%22", "\"");
        }
        startUnnamedPart(part.headers());
      }
    }
  }

  /** Returns the content of the file that {@link #readNextFileName} has named. */
  InputStream openFile() {
    return nested == null ? file : nested.openFile();
  }

  /** Only a field, or the empty part of a file input without a file, may be left out. */
  private void startUnnamedPart(HttpFields headers) throws IOException {
    String type = Objects.requireNonNullElse(headers.get("Content-Type"), "text/plain");
    String boundary =
        type.toLowerCase(Locale.ROOT).startsWith("multipart/")
            ? MultiPart.extractBoundary(type)
            : null;
    if (!isNested && boundary != null) {
      VerifiedBodies.refuseCodings(headers::get);
      nested = new FormParts(boundary, new PartContent(), true);
      return;
    }
    String disposition = String.valueOf(headers.get("Content-Disposition"));
    boolean mayBeField = !isNested && !FILE_NAME.matcher(disposition).find();
    if (mayBeField && FIELD_TYPE.matcher(type).lookingAt()) {
      return;
    }
    int maxBytes = mayBeField && BINARY_TYPE.matcher(type).lookingAt() ? MAX_BINARY_FIELD_BYTES : 0;
    if (new PartContent().readNBytes(maxBytes + 1).length > maxBytes) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "a part of type %s has content but no name; give it filename=\"NAME\"".formatted(type));
    }
  }

  /** Some clients send the file's whole path. */
  private static String removeDirectories(String path) {
    String name = path.substring(Math.max(path.lastIndexOf('/'), path.lastIndexOf('\\')) + 1);
    if (name.isEmpty() || name.equals(".")) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH, "the form's filename \"%s\" names no file".formatted(path));
    }
    return name;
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
