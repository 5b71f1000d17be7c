package hometree.api.access;

import hometree.http.Grant;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.Set;

/** Decides which routes a limited client may use. A route that is not listed here is refused. */
final class GrantPolicy {
  private static final Set<String> READ_METHODS = Set.of("GET", "OPTIONS", "PROPFIND");

  /** It only shortens the URL of a download. */
  private static final String SELECTION_ROUTE = "POST /v1/archive/selections";

  /** The routes that change nothing, although their method is POST. */
  private static final Set<String> QUERY_ROUTES =
      Set.of(
          SELECTION_ROUTE,
          "POST /v1/offline/delta",
          "POST /v1/offline/excluded",
          "POST /v1/offline/receipts");

  /** The routes that reach entries only through {@link hometree.http.Exchange#openTree}. */
  private static final Set<String> SCOPED_ROUTES =
      Set.of(
          "GET /v1/list",
          "GET /v1/search",
          "GET /v1/stat",
          "GET /v1/content",
          "GET /v1/thumbnail",
          "GET /v1/digest",
          "GET /v1/archive",
          "GET /v1/archive/summary",
          SELECTION_ROUTE,
          "GET /v1/status",
          "GET /v1/events",
          "GET /v1/uploads/directories",
          "GET /v1/lan/members",
          "POST /v1/offline/delta",
          "POST /v1/offline/edits",
          "POST /v1/offline/excluded",
          "POST /v1/offline/receipts",
          "GET /v1/offline/session",
          "POST /v1/edits",
          "POST /v1/folders/link",
          "POST /v1/folders/unlink",
          "GET /dav/*",
          "OPTIONS /dav/*",
          "PROPFIND /dav/*",
          "OPTIONS /*",
          "PROPFIND /*");

  /** The routes that write only through {@link hometree.http.UploadAccess}. */
  private static final Set<String> UPLOAD_ROUTES =
      Set.of(
          "POST /v1/uploads/offers",
          "PUT /v1/uploads",
          "POST /v1/uploads/directories",
          "PUT /dav/*",
          "POST /dav/*",
          "MKCOL /dav/*",
          "MOVE /dav/*",
          "COPY /dav/*",
          "DELETE /dav/*");

  private GrantPolicy() {}

  static void authorizeRoute(Grant grant, Route route) {
    String name = route.method() + " " + route.path();
    if (grant.upload() != null && UPLOAD_ROUTES.contains(name)) {
      return;
    }
    if (grant.isReadOnly()
        && !READ_METHODS.contains(route.method())
        && !QUERY_ROUTES.contains(name)) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN, "this client is paired for reading only and cannot use " + name);
    }
    if (grant.isScoped() && !SCOPED_ROUTES.contains(name)) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN, "this client is limited to chosen folders and cannot use " + name);
    }
  }
}
