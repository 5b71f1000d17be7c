package hometree.api;

import hometree.index.BlockVerifier;
import hometree.replica.Replica;
import java.nio.ByteBuffer;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** The response to a read of the tree. It sends nothing that a damaged block may have decided. */
final class VerifiedResponse extends Response.Wrapper {
  private final Replica replica;

  /** A rebuild may replace the index that the request has read. */
  private final BlockVerifier initialVerifier;

  VerifiedResponse(Request request, Response response, Replica replica) {
    super(request, response);
    this.replica = replica;
    initialVerifier = replica.getSnapshot().getTable().getVerifier();
    replica.getSnapshot().getTable().startEpoch();
  }

  /** Throws {@link hometree.index.DamagedIndexException} if a read has found damage. */
  void requireIntactIndex() {
    initialVerifier.requireIntact();
    replica.getSnapshot().getTable().getVerifier().requireIntact();
  }

  @Override
  public void write(boolean isLast, ByteBuffer content, Callback callback) {
    requireIntactIndex();
    super.write(isLast, content, callback);
  }
}
