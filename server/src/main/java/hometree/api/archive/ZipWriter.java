package hometree.api.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.content.ContentHandle;
import hometree.http.ContentSender;
import hometree.http.Exchange;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.zip.Deflater;
import org.apache.commons.compress.archivers.zip.UnixStat;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Streams a ZIP archive whose members only their owner can access. It does not compress, because
 * most large files already are. Without {@link #finishArchive}, no extractor takes it for complete.
 */
public final class ZipWriter {
  private static final String DEFAULT_NAME = "hometree";
  private static final int BUFFER_BYTES = 128 * 1024;

  private static final int READABLE_FILE_MODE = UnixStat.FILE_FLAG | 0400;

  /**
   * Extractors ignore the umask, and no directory protects the files at the root of the archive.
   */
  private static final int MAX_FILE_PERMISSIONS = 0700;

  /** The permissions of a directory do not replicate, and may be all that protects its files. */
  private static final int PRIVATE_DIRECTORY_MODE = UnixStat.DIR_FLAG | 0700;

  // The times that ZIP's NTFS extra field can hold and that extractors accept.
  private static final long MIN_MODIFIED_MILLIS =
      Instant.parse("1601-01-02T00:00:00Z").toEpochMilli();
  private static final long MAX_MODIFIED_MILLIS =
      Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();

  private final ZipArchiveOutputStream zip;

  public ZipWriter(OutputStream output) {
    zip = new ZipArchiveOutputStream(new BufferedOutputStream(output, BUFFER_BYTES));
    zip.setLevel(Deflater.NO_COMPRESSION);
  }

  /** Starts the response that is the archive {@code name}, which may be empty. */
  public static OutputStream openDownload(Exchange exchange, String name) {
    exchange
        .getResponseHeaders()
        .put(
            "Content-Disposition",
            ContentSender.formatDisposition((name.isEmpty() ? DEFAULT_NAME : name) + ".zip", true));
    ContentSender.allowPauses(exchange);
    return exchange.openBody(HttpStatus.OK_200, "application/zip");
  }

  /**
   * On Windows, a backslash or a drive prefix could make an extractor leave its target directory.
   */
  public static String sanitizePath(String path) {
    return path.replaceAll("\\\\|(?<=(^|/)\\p{Alpha}):", "_");
  }

  /** {@code name} ends with a slash. */
  public void writeDirectory(String name) throws IOException {
    zip.putArchiveEntry(createEntry(name, PRIVATE_DIRECTORY_MODE));
    zip.closeArchiveEntry();
  }

  public void writeFile(String name, ContentHandle content, long modifiedMillis)
      throws IOException {
    ZipArchiveEntry entry =
        createEntry(name, READABLE_FILE_MODE | (content.getPermissions() & MAX_FILE_PERMISSIONS));
    entry.setSize(content.getSize());
    // An upper bound, so that a file just below 4 GiB gets the ZIP64 header that it needs.
    entry.setCompressedSize(content.getSize() + content.getSize() / 50);
    // Unlike setTime, this adds the UTC time to the DOS time, which is local.
    entry.setLastModifiedTime(
        FileTime.fromMillis(Math.clamp(modifiedMillis, MIN_MODIFIED_MILLIS, MAX_MODIFIED_MILLIS)));
    zip.putArchiveEntry(entry);
    content.transferTo(0, content.getSize(), zip);
    zip.closeArchiveEntry();
  }

  public void writeText(String name, String text) throws IOException {
    zip.putArchiveEntry(createEntry(name, UnixStat.FILE_FLAG | 0600));
    zip.write(text.getBytes(UTF_8));
    zip.closeArchiveEntry();
  }

  /** Writes the index, and closes the output. */
  public void finishArchive() throws IOException {
    zip.close();
  }

  private static ZipArchiveEntry createEntry(String name, int mode) {
    ZipArchiveEntry entry = new ZipArchiveEntry(name);
    entry.setUnixMode(mode);
    return entry;
  }
}
