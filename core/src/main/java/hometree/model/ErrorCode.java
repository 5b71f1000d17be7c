package hometree.model;

import java.util.Locale;

/** The stable codes of the failures that clients can observe, with their HTTP status. */
public enum ErrorCode {
  INVALID_REQUEST(400),
  INVALID_RULE(400),
  INVALID_PATH(400),
  INVALID_INVITATION(400),
  INVALID_BUNDLE(400),
  NOT_A_DIRECTORY(400),
  NOT_A_FILE(400),
  DIGEST_MISMATCH(400),
  UNAUTHORIZED(401),
  FORBIDDEN(403),
  DEVICE_RETIRED(403),
  PAGE_OUTDATED(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  ALREADY_EXISTS(409),
  EDIT_CONFLICT(409),
  REVISION_CHANGED(409),
  CURSOR_EXPIRED(410),
  PRECONDITION_FAILED(412),
  LIMIT_EXCEEDED(413),
  UNSUPPORTED_MEDIA(415),
  /** Only between devices; clients get {@link #UNSUPPORTED_MEDIA}. */
  MISSING_DECODER(415),
  RANGE_NOT_SATISFIABLE(416),
  TOO_MANY_REQUESTS(429),
  INTERNAL_ERROR(500),
  DAMAGED_DATA(500),
  UNSUPPORTED_VERSION(500),
  OWNER_UNREACHABLE(503),
  INVITER_UNREACHABLE(503),
  REPLICA_BEHIND(503),
  MISSING_BASE(503),
  QUOTA_EXCEEDED(507),
  STORAGE_FAILURE(507);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns the code as it appears in problem documents, such as {@code invalid_rule}. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
