package hometree.api.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.content.ContentHandle;
import hometree.content.ContentService;
import hometree.content.ReadRequest;
import hometree.http.Grant;
import hometree.http.ReadAuthorizer;
import hometree.model.HometreeException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import org.apache.commons.compress.archivers.zip.UnixStat;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;

/** Streams a plan as a ZIP archive. It does not compress, because most large files already are. */
final class ArchiveWriter {
  private static final String OMISSIONS_NAME = "Files left out.txt";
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

  private ArchiveWriter() {}

  /**
   * Writes the archive. After a failure it has no index, so no extractor takes it for complete.
   *
   * @param skipsUnavailable whether a file that cannot be opened is named in a last member, instead
   *     of failing the archive
   */
  static void writeArchive(
      ArchivePlan plan,
      ContentService content,
      ReadAuthorizer authorizer,
      Grant grant,
      boolean skipsUnavailable,
      OutputStream output)
      throws IOException {
    ZipArchiveOutputStream zip =
        new ZipArchiveOutputStream(new BufferedOutputStream(output, BUFFER_BYTES));
    zip.setLevel(Deflater.NO_COMPRESSION);
    List<String> omissions = new ArrayList<>();
    for (ArchivePlan.Member member : plan.getMembers()) {
      if (member.entry().isDirectory()) {
        zip.putArchiveEntry(createEntry(member.name(), PRIVATE_DIRECTORY_MODE));
        zip.closeArchiveEntry();
        continue;
      }
      ContentHandle handle;
      try {
        handle = content.open(ReadRequest.of(member.entry().recordId(), member.path()));
      } catch (HometreeException e) {
        HometreeException failure = grant.redactReadFailure(member.entry(), member.path(), e);
        if (!skipsUnavailable) {
          throw failure;
        }
        omissions.add(String.valueOf(failure.getMessage()));
        continue;
      }
      try (handle) {
        authorizer.authorizeVersion(member.entry(), handle.getRevision().contentVersion());
        ZipArchiveEntry zipEntry =
            createEntry(
                member.name(),
                READABLE_FILE_MODE | (handle.getPermissions() & MAX_FILE_PERMISSIONS));
        zipEntry.setSize(handle.getSize());
        // An upper bound, so that a file just below 4 GiB gets the ZIP64 header that it needs.
        zipEntry.setCompressedSize(handle.getSize() + handle.getSize() / 50);
        // Unlike setTime, this adds the UTC time to the DOS time, which is local.
        zipEntry.setLastModifiedTime(
            FileTime.fromMillis(
                Math.clamp(
                    handle.getRevision().body().modifiedMillis(),
                    MIN_MODIFIED_MILLIS,
                    MAX_MODIFIED_MILLIS)));
        zip.putArchiveEntry(zipEntry);
        handle.transferTo(0, handle.getSize(), zip);
        zip.closeArchiveEntry();
      } catch (HometreeException e) {
        throw grant.redactReadFailure(member.entry(), member.path(), e);
      }
    }
    if (!omissions.isEmpty()) {
      zip.putArchiveEntry(
          createEntry(plan.reserveRootName(OMISSIONS_NAME), UnixStat.FILE_FLAG | 0600));
      for (String line : omissions) {
        zip.write((line + "\n").getBytes(UTF_8));
      }
      zip.closeArchiveEntry();
    }
    zip.close();
  }

  private static ZipArchiveEntry createEntry(String name, int mode) {
    ZipArchiveEntry entry = new ZipArchiveEntry(name);
    entry.setUnixMode(mode);
    return entry;
  }
}
