package hometree.api.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.content.ContentHandle;
import hometree.content.ContentService;
import hometree.content.ReadRequest;
import hometree.model.HometreeException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Streams a plan as a ZIP archive. It does not compress, because most large files already are. */
final class ArchiveWriter {
  private static final String OMISSIONS_NAME = "Files left out.txt";
  private static final int BUFFER_BYTES = 128 * 1024;

  private ArchiveWriter() {}

  /**
   * Writes the archive. After a failure it has no index, so no extractor takes it for complete.
   *
   * @param skipsUnavailable whether a file that cannot be opened is named in a last member, instead
   *     of failing the archive
   */
  static void writeArchive(
      ArchivePlan plan, ContentService content, boolean skipsUnavailable, OutputStream output)
      throws IOException {
    ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(output, BUFFER_BYTES));
    zip.setLevel(Deflater.NO_COMPRESSION);
    List<String> omissions = new ArrayList<>();
    for (ArchivePlan.Member member : plan.getMembers()) {
      ZipEntry zipEntry = new ZipEntry(member.name());
      if (member.entry().isDirectory()) {
        zip.putNextEntry(zipEntry);
        continue;
      }
      ContentHandle handle;
      try {
        handle = content.open(ReadRequest.of(member.entry().recordId(), member.path()));
      } catch (HometreeException e) {
        if (!skipsUnavailable) {
          throw e;
        }
        omissions.add(String.valueOf(e.getMessage()));
        continue;
      }
      try (handle) {
        zipEntry.setTime(handle.getRevision().body().modifiedMillis());
        zip.putNextEntry(zipEntry);
        handle.transferTo(0, handle.getSize(), zip);
      }
    }
    if (!omissions.isEmpty()) {
      zip.putNextEntry(new ZipEntry(plan.reserveRootName(OMISSIONS_NAME)));
      for (String line : omissions) {
        zip.write((line + "\n").getBytes(UTF_8));
      }
    }
    zip.close();
  }
}
