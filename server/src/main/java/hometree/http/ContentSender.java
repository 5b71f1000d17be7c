package hometree.http;

import hometree.content.AbortedTransfers;
import hometree.content.ContentHandle;
import hometree.content.ContentService;
import hometree.content.ReadRequest;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.tree.Entry;
import hometree.tree.EntryType;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.text.Normalizer;
import java.time.Duration;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpDateTime;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** Answers GET and HEAD for a file, with the ranges and preconditions of RFC 9110. Thread-safe. */
public final class ContentSender {
  public static final String REVISION_HEADER = "Hometree-Revision";

  /** The mtime as an HTTP date. Unlike {@code Last-Modified}, it may be in the future. */
  public static final String MODIFIED_HEADER = "Hometree-Modified";

  /** The file's POSIX permission bits, in octal. */
  public static final String PERMISSIONS_HEADER = "Hometree-Permissions";

  /** What {@link HttpDateTime#parseToEpoch} returns for a malformed date. */
  private static final long INVALID_DATE = -1;

  /**
   * A paused player stops reading the response. TCP's window probes detect a client that has gone,
   * so this only bounds the connections that a running client leaks.
   */
  private static final Duration PAUSE_TIMEOUT = Duration.ofDays(1);

  private static final String POLICY_HEADER = "Content-Security-Policy";

  /** An HTML or SVG file gets an opaque origin, runs no script and makes no request. */
  private static final String SANDBOX_POLICY =
      "sandbox; default-src 'none'; img-src data:; style-src 'unsafe-inline';"
          + " frame-ancestors 'self'";

  /** Browsers disable their PDF viewer in a sandbox. The viewer cannot script this origin. */
  private static final String PDF_POLICY = "script-src 'none'; frame-ancestors 'self'";

  private final ContentService content;
  private final ReadAuthorizer authorizer;

  public ContentSender(ContentService content, ReadAuthorizer authorizer) {
    this.authorizer = authorizer;
    this.content = content;
  }

  /** Returns the revision whose content {@code response} has, or null. */
  public static @Nullable Id findServedRevision(Response response) {
    String revision = response.getHeaders().get(REVISION_HEADER);
    return revision == null ? null : Id.parse(revision);
  }

  /** Lets the client of a download stop reading for {@link #PAUSE_TIMEOUT}. */
  public static void allowPauses(Exchange exchange) {
    exchange.setIdleTimeout(PAUSE_TIMEOUT);
  }

  /** Returns the strong entity tag of a content version. */
  public static String formatEntityTag(Id contentVersion) {
    return "\"" + contentVersion + "\"";
  }

  /** Returns a {@code Content-Disposition}, with an ASCII name for clients such as curl. */
  public static String formatDisposition(String name, boolean isAttachment) {
    String asciiName =
        Normalizer.normalize(name, Normalizer.Form.NFD)
            .replaceAll("\\p{M}", "")
            .replaceAll("[^ -~]|[\"\\\\%/]", "_");
    return "%s; filename=\"%s\"; filename*=UTF-8''%s"
        .formatted(
            isAttachment ? "attachment" : "inline", asciiName, PercentEncoding.encodeSegment(name));
  }

  /**
   * Sends a file.
   *
   * @param path the name of the file in error messages
   * @param revision the exact revision to send, or null for the newest
   * @param isAttachment whether a browser should save the file instead of showing it
   */
  public void sendFile(
      Exchange exchange, Entry file, String path, @Nullable Id revision, boolean isAttachment)
      throws IOException {
    if (file.type() != EntryType.FILE) {
      throw new HometreeException(
          ErrorCode.NOT_A_FILE,
          "cannot read %s: it is a %s, not a file".formatted(path, file.type().getWireName()));
    }

    ReadRequest request =
        new ReadRequest(
            file.recordId(),
            path,
            revision,
            opened -> getFirstPosition(exchange, opened),
            exchange.getArrivalNanos());
    try (ContentHandle handle = content.open(request)) {
      authorizer.authorizeVersion(file, handle.getRevision().contentVersion());
      requirePreconditions(exchange, handle);
      if (revision == null) {
        requireNoSplice(exchange, handle.getRevision(), path);
      }
      sendRevision(exchange, handle, file, isAttachment);
    } catch (HometreeException e) {
      throw exchange.getGrant().redactReadFailure(file, path, e);
    }
  }

  /** Returns the range that applies to {@code revision}, or null if all of it is sent. */
  private static @Nullable RequestedRange findRange(Exchange exchange, Revision revision) {
    RequestedRange range = RequestedRange.parseHeader(exchange.findHeader("Range"));
    // A date in If-Range never matches: a file can be rewritten with the same mtime.
    String ifRange = exchange.findHeader("If-Range");
    return range == null
            || exchange.isHead()
            || range.selectsEmptyFile(revision.body().size())
            || (ifRange != null && !ifRange.equals(formatEntityTag(revision.contentVersion())))
        ? null
        : range;
  }

  private static @Nullable ByteRange findPositions(Exchange exchange, Revision revision) {
    RequestedRange range = findRange(exchange, revision);
    return range == null ? null : range.resolvePositions(revision.body().size());
  }

  private static long getFirstPosition(Exchange exchange, Revision revision) {
    ByteRange positions = findPositions(exchange, revision);
    return positions == null ? 0 : positions.first();
  }

  private static void requirePreconditions(Exchange exchange, ContentHandle handle) {
    String entityTag = formatEntityTag(handle.getRevision().contentVersion());
    String ifMatch = exchange.findListHeader("If-Match");
    if (ifMatch != null && !containsEntityTag(ifMatch, entityTag)) {
      throw new HometreeException(
          ErrorCode.PRECONDITION_FAILED,
          "If-Match does not name the current content version " + entityTag + "; read it again");
    }
    if (ifMatch == null) {
      requireUnmodified(exchange.findHeader("If-Unmodified-Since"), handle);
    }
  }

  private void sendRevision(
      Exchange exchange, ContentHandle handle, Entry file, boolean isAttachment)
      throws IOException {
    String name = file.name();
    String entityTag = formatEntityTag(handle.getRevision().contentVersion());
    String type = MediaTypes.getUserContentType(name);
    HttpFields.Mutable headers = exchange.getResponseHeaders();
    headers.put(HttpHeader.ETAG, entityTag);
    headers.put(REVISION_HEADER, handle.getRevision().id().toString());
    headers.put(HttpHeader.CONTENT_LOCATION, formatLocation(exchange, file, handle.getRevision()));
    headers.put(HttpHeader.CACHE_CONTROL, "private, no-cache");
    headers.put(POLICY_HEADER, type.equals("application/pdf") ? PDF_POLICY : SANDBOX_POLICY);
    headers.put(HttpHeader.CONTENT_LENGTH, handle.getSize());
    String ifNoneMatch = exchange.findListHeader("If-None-Match");
    if (ifNoneMatch != null
        && !handle.mayHideWrites()
        && containsEntityTag(ifNoneMatch.replace("W/", ""), entityTag)) {
      // A cache keeps its media type, which a rename may have changed, so it must keep its policy.
      headers.remove(POLICY_HEADER);
      exchange.setStatus(HttpStatus.NOT_MODIFIED_304);
      return;
    }
    headers.put(HttpHeader.ACCEPT_RANGES, "bytes");
    long modifiedMillis = handle.getRevision().body().modifiedMillis();
    headers.put(MODIFIED_HEADER, Timestamps.formatHttpDate(modifiedMillis));
    // A future date is forbidden, and the present in its place would fail If-Unmodified-Since.
    long nowMillis = System.currentTimeMillis();
    if (modifiedMillis <= nowMillis) {
      headers.put(HttpHeader.DATE, Timestamps.formatHttpDate(nowMillis));
      headers.put(HttpHeader.LAST_MODIFIED, Timestamps.formatHttpDate(modifiedMillis));
    }
    headers.put("Content-Disposition", formatDisposition(name, isAttachment));
    headers.put(PERMISSIONS_HEADER, Integer.toOctalString(handle.getPermissions()));
    RequestedRange requestedRange = findRange(exchange, handle.getRevision());
    if (requestedRange == null) {
      OutputStream body = exchange.openBody(HttpStatus.OK_200, type);
      if (!exchange.isHead()) {
        transferBytes(exchange, handle, 0, handle.getSize(), body);
      }
    } else {
      sendRange(exchange, handle, requestedRange, type);
    }
  }

  /** Returns a relative URL that serves {@code revision} or fails, on every device. */
  private static String formatLocation(Exchange exchange, Entry file, Revision revision) {
    Query query = exchange.getQuery();
    boolean isNamedByQuery = query.findString("id") != null || query.findString("path") != null;
    return (isNamedByQuery ? "?id=" + PercentEncoding.encodeSegment(file.id()) + "&" : "?")
        + "revision="
        + revision.id();
  }

  private void sendRange(
      Exchange exchange, ContentHandle handle, RequestedRange requestedRange, String type)
      throws IOException {
    long size = handle.getSize();
    ByteRange range = requestedRange.resolvePositions(size);
    if (range == null) {
      throw new HeaderException(
          ErrorCode.RANGE_NOT_SATISFIABLE,
          "Range selects no byte of a file of " + size + " bytes",
          "Content-Range",
          ByteRange.toNonSatisfiableHeaderValue(size));
    }
    exchange.getResponseHeaders().put(HttpHeader.CONTENT_RANGE, range.toHeaderValue(size));
    exchange.getResponseHeaders().put(HttpHeader.CONTENT_LENGTH, range.getLength());
    transferBytes(
        exchange,
        handle,
        range.first(),
        range.getLength(),
        exchange.openBody(HttpStatus.PARTIAL_CONTENT_206, type));
  }

  private void transferBytes(
      Exchange exchange, ContentHandle handle, long position, long length, OutputStream body)
      throws IOException {
    allowPauses(exchange);
    if (namesVersion(exchange)) {
      handle.transferTo(position, length, body);
      return;
    }
    AbortedTransfers transfers = content.getAbortedTransfers();
    AbortedTransfers.Transfer transfer =
        transfers.startTransfer(describeRequest(exchange, handle.getRevision()));
    CountingOutputStream output = new CountingOutputStream(body);
    try {
      handle.transferTo(position, length, output);
    } catch (IOException | RuntimeException e) {
      transfers.abortTransfer(transfer, position + output.byteCount);
      throw e;
    }
    transfers.finishTransfer(transfer, position + length == handle.getSize());
  }

  /** Counts the bytes that may have reached the client, so also those of a failed write. */
  private static final class CountingOutputStream extends FilterOutputStream {
    long byteCount;

    CountingOutputStream(OutputStream output) {
      super(output);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      byteCount += length;
      out.write(bytes, offset, length);
    }
  }

  private static boolean namesVersion(Exchange exchange) {
    return exchange.findHeader("If-Range") != null || exchange.findHeader("If-Match") != null;
  }

  private void requireNoSplice(Exchange exchange, Revision revision, String path) {
    if (!namesVersion(exchange)
        && !content.getAbortedTransfers().tryAdmitRequest(describeRequest(exchange, revision))) {
      throw new HometreeException(
          ErrorCode.REVISION_CHANGED,
          "cannot resume %s: it changed during a download; read it from the start, or send If-Range"
              .formatted(path));
    }
  }

  private static AbortedTransfers.Request describeRequest(Exchange exchange, Revision revision) {
    Query query = exchange.getQuery();
    RequestedRange range = findRange(exchange, revision);
    ByteRange positions = findPositions(exchange, revision);
    // A range past the end counts too, because wget takes 416 for a complete download.
    return new AbortedTransfers.Request(
        String.valueOf(exchange.findHeader("User-Agent")),
        query.getString("id", query.getString("path", exchange.getPath())),
        revision,
        range == null ? 0 : range.resolveStart(revision.body().size()),
        positions == null ? revision.body().size() : positions.last() + 1,
        /* hasRange= */ range != null,
        /* isOpenEnded= */ range != null && range.isOpenEnded());
  }

  /** A client that resumes with this header would otherwise splice two versions. */
  private static void requireUnmodified(@Nullable String date, ContentHandle handle) {
    long limitMillis = date == null ? INVALID_DATE : HttpDateTime.parseToEpoch(date);
    long modifiedMillis = handle.getRevision().body().modifiedMillis();
    if (limitMillis != INVALID_DATE && Math.floorDiv(modifiedMillis, 1000) > limitMillis / 1000) {
      throw new HometreeException(
          ErrorCode.PRECONDITION_FAILED,
          "the file was modified after the date in If-Unmodified-Since; read it again");
    }
  }

  private static boolean containsEntityTag(String header, String entityTag) {
    for (String item : header.split(",", -1)) {
      if (item.strip().equals(entityTag) || item.strip().equals("*")) {
        return true;
      }
    }
    return false;
  }
}
