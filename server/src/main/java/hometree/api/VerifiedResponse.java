package hometree.api;

import hometree.index.BlockVerifier;
import hometree.replica.Replica;
import hometree.runtime.LoadSignal;
import java.nio.ByteBuffer;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * The response to a read of the tree. It sends nothing that a damaged block may have decided. Its
 * request is load, except while a write waits for the client.
 */
final class VerifiedResponse extends Response.Wrapper {
  private final Replica replica;
  private final LoadSignal.Waiter waiter;
  private boolean isFinished;

  /** A rebuild may replace the index that the request has read. */
  private final BlockVerifier initialVerifier;

  VerifiedResponse(Request request, Response response, Replica replica) {
    super(request, response);
    this.replica = replica;
    initialVerifier = replica.getSnapshot().getTable().getVerifier();
    replica.getSnapshot().getTable().startEpoch();
    waiter = replica.environment.scheduler().getLoad().startWaiter();
  }

  /** Makes the rest of the request count as no load. */
  synchronized void endLoad() {
    isFinished = true;
    waiter.close();
  }

  /** Throws {@link hometree.index.DamagedIndexException} if a read has found damage. */
  void requireIntactIndex() {
    initialVerifier.requireIntact();
    replica.getSnapshot().getTable().getVerifier().requireIntact();
  }

  @Override
  public void write(boolean isLast, ByteBuffer content, Callback callback) {
    requireIntactIndex();
    setWaiting(false);
    super.write(isLast, content, Callback.from(() -> setWaiting(!isLast), callback));
  }

  private synchronized void setWaiting(boolean isWaiting) {
    if (isWaiting && !isFinished) {
      waiter.resume();
    } else {
      waiter.close();
    }
  }
}
