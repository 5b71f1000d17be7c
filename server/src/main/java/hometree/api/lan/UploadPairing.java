package hometree.api.lan;

import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.JsonObject;
import hometree.http.UploadAccess;
import hometree.http.UploadGrant;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.tree.Entry;
import hometree.tree.rule.ByteSizes;
import hometree.upload.Operation;
import hometree.upload.Uploader;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a pairing request says about uploads. Null leaves a setting as it is.
 *
 * @param directoryId {@link Id#NONE} withdraws the right
 */
record UploadPairing(@Nullable Id directoryId, @Nullable Long quotaBytes) {
  /** Reads the members "upload" and "quota", and creates the directory if it is missing. */
  static UploadPairing prepare(Node node, Exchange exchange, JsonObject body) throws IOException {
    String quota = body.findString("quota");
    Long quotaBytes =
        quota == null
            ? null
            : Math.min(ByteSizes.parseSize("the quota", quota), Uploader.NO_QUOTA - 1);
    String path = body.findString("upload");
    if (path == null || path.isEmpty()) {
      return new UploadPairing(path == null ? null : Id.NONE, quotaBytes);
    }
    UploadAccess access = new UploadAccess(node, exchange);
    UploadAccess.Target target = access.resolveTarget(path);
    Entry existing = access.getView().find(path);
    if (existing != null && !existing.isDirectory()) {
      throw new HometreeException(ErrorCode.NOT_A_DIRECTORY, path + " is not a directory");
    }
    Id directoryId =
        existing != null
            ? existing.recordId()
            : access
                .execute(target, new Operation.CreateDirectory(target.path(), true))
                .outcomes()
                .getFirst()
                .id();
    return new UploadPairing(directoryId, quotaBytes);
  }

  /** A limited client also reads its upload directory, because camera apps list what they send. */
  Grant updateGrant(Grant grant) {
    UploadGrant old = grant.upload();
    Id directory = directoryId != null ? directoryId : old == null ? Id.NONE : old.directoryId();
    if (directory.isNone()) {
      if (quotaBytes != null) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST, "a quota needs an upload directory: give --upload too");
      }
      return new Grant(grant.folderIds(), grant.isReadOnly(), null);
    }
    long quota =
        quotaBytes != null
            ? quotaBytes
            : old == null ? UploadGrant.DEFAULT_QUOTA_BYTES : old.quotaBytes();
    List<String> folderIds =
        grant.isScoped()
            ? Stream.concat(grant.folderIds().stream(), Stream.of(directory.toString()))
                .distinct()
                .toList()
            : List.of();
    if (folderIds.size() > LanSettings.MAX_FOLDERS) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "a client has at most %d folders, its upload directory included"
              .formatted(LanSettings.MAX_FOLDERS));
    }
    return new Grant(folderIds, grant.isReadOnly(), new UploadGrant(directory, quota));
  }
}
