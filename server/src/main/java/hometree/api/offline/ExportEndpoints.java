package hometree.api.offline;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Node;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import hometree.tree.Tree;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.eclipse.jetty.http.HttpStatus;

/** Serves the tree that a client may see as a manifest and content-addressed chunks. */
public final class ExportEndpoints implements Endpoints {
  private static final String DIRECTORY_NAME = "phone-chunks";

  private final Tree tree;
  private final ChunkStore store;
  private final ExportCache cache;

  public ExportEndpoints(Node node) {
    tree = node.getTree();
    store =
        new ChunkStore(
            node.getStateDirectory().getPath().resolve(DIRECTORY_NAME),
            ResourceBudget.PROCESS.getShareBytes(HeapShare.JOBS) / 4);
    cache = new ExportCache(store, node.getScheduler());
    node.getReplica().addListener(cache::releaseReplacedTable);
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/offline/manifest", this::sendManifest),
        Route.of("GET", "/v1/offline/progress", this::sendProgress).withoutSessionCheck(),
        Route.of("GET", "/v1/offline/chunks", this::sendChunks)
            .withParameters("hashes")
            .withoutSessionCheck());
  }

  private void sendManifest(Exchange exchange) throws IOException {
    byte[] manifest =
        cache
            .loadExport(exchange.getGrant().folderIds(), () -> exchange.openTree(tree))
            .encodeManifest();
    if (String.valueOf(exchange.findListHeader("Accept-Encoding")).contains("gzip")) {
      exchange.getResponseHeaders().put("Content-Encoding", "gzip");
      manifest = ChunkStore.compressBytes(manifest);
    }
    exchange.sendBytes("application/json", manifest);
  }

  private void sendProgress(Exchange exchange) throws IOException {
    Set<String> hashes = cache.getNewHashes(exchange.getGrant().folderIds());
    exchange.sendJson(json -> Json.writeStrings(json, "hashes", hashes));
  }

  private void sendChunks(Exchange exchange) throws IOException {
    List<String> hashes = List.of(exchange.getQuery().requireString("hashes").split(",", -1));
    if (!cache.areReadable(exchange.getGrant().folderIds(), hashes)) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "one of \"hashes\" is in no recent manifest: get the manifest again");
    }
    OutputStream body = exchange.openBody(HttpStatus.OK_200, "application/octet-stream");
    for (String hash : hashes) {
      byte[] chunk = store.readCompressedChunk(hash);
      body.write(
          ByteBuffer.allocate(Integer.BYTES + chunk.length)
              .putInt(chunk.length)
              .put(chunk)
              .array());
    }
  }
}
