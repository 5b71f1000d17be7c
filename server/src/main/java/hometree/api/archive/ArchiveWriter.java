package hometree.api.archive;

import hometree.content.ContentHandle;
import hometree.content.ContentService;
import hometree.content.ReadRequest;
import hometree.http.Grant;
import hometree.http.ReadAuthorizer;
import hometree.model.HometreeException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Streams a plan as a ZIP archive. */
final class ArchiveWriter {
  private static final String OMISSIONS_NAME = "Files left out.txt";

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
    ZipWriter zip = new ZipWriter(output);
    List<String> omissions = new ArrayList<>();
    for (ArchivePlan.Member member : plan.getMembers()) {
      if (member.entry().isDirectory()) {
        zip.writeDirectory(member.name());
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
        zip.writeFile(member.name(), handle, handle.getRevision().body().modifiedMillis());
      } catch (HometreeException e) {
        throw grant.redactReadFailure(member.entry(), member.path(), e);
      }
    }
    if (!omissions.isEmpty()) {
      zip.writeText(plan.reserveRootName(OMISSIONS_NAME), String.join("\n", omissions) + "\n");
    }
    zip.finishArchive();
  }
}
