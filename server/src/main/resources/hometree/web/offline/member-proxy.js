// Forwards a request of the page to another member, in the service worker. Elements such as <video>
// thereby use that member too, and the page's policy can forbid all other origins.
import { getContentPolicy } from "./file-headers.js";
import { loadMembers } from "./member-store.js";

const FORWARDED_HEADER =
  /^(accept-ranges|content-(disposition|length|range|type)|etag|hometree-.*|www-authenticate)$/;

/**
 * @param {Request} request
 * @param {string} url the member's origin
 * @param {string} target the path without its first slash, and the query
 */
export async function forwardRequest(request, url, target) {
  const member = (await loadMembers()).find(({ urls }) => urls.includes(url));
  if (!member) return Response.error();
  const headers = new Headers(request.headers);
  headers.set("Authorization", `Bearer ${member.token}`);
  const response = await fetch(`${url}/${target}`, {
    method: request.method,
    headers,
    body: ["GET", "HEAD"].includes(request.method) ? null : await request.arrayBuffer(),
    signal: request.signal,
    // A revoked page can clear only the HTTP cache of its own origin.
    cache: "no-store",
    credentials: "omit",
    redirect: "error",
  }).catch(() => null);
  return response
    ? new Response(response.body, {
        status: response.status,
        headers: restrictHeaders(response.headers),
      })
    : Response.error();
}

/**
 * The response gets this origin, so the member must not decide whether it can run scripts.
 * @param {Headers} memberHeaders
 */
function restrictHeaders(memberHeaders) {
  const headers = new Headers([...memberHeaders].filter(([name]) => FORWARDED_HEADER.test(name)));
  if (memberHeaders.has("Content-Encoding")) headers.delete("Content-Length");
  headers.set("X-Content-Type-Options", "nosniff");
  if (headers.get("Content-Disposition")?.startsWith("attachment;")) {
    // A sandbox would block the download.
    headers.set("Content-Type", "application/octet-stream");
  } else {
    const isPdf = headers.get("Content-Type") === "application/pdf";
    headers.set("Content-Security-Policy", getContentPolicy(isPdf));
  }
  return headers;
}
