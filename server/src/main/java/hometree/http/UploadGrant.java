package hometree.http;

import hometree.model.Id;
import hometree.upload.Uploader;

/**
 * A client's right to write files.
 *
 * @param directoryId a directory of a managed volume, or the volume; {@link Id#NONE} for all of
 *     them
 * @param quotaBytes see {@link Uploader#quotaBytes}
 */
public record UploadGrant(Id directoryId, long quotaBytes) {
  public static final long DEFAULT_QUOTA_BYTES = 250_000_000_000L;

  static final UploadGrant EVERYWHERE = new UploadGrant(Id.NONE, Uploader.NO_QUOTA);
}
