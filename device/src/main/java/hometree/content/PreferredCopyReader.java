package hometree.content;

import hometree.content.cache.ChunkRun;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.replica.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a file from its owner until a copy on this device has been hashed, and then from that. */
final class PreferredCopyReader implements ChunkReader {
  private final ChunkReader original;
  private final Function<BooleanSupplier, Optional<ChunkReader>> copyOpener;
  private final Executor executor;
  private @Nullable CompletableFuture<Optional<ChunkReader>> copy;
  private volatile boolean isClosed;

  /**
   * Takes ownership of {@code original}.
   *
   * @param copyOpener hashes and opens a copy, unless its argument cancels that. The first read
   *     starts it on {@code executor}
   */
  PreferredCopyReader(
      ChunkReader original,
      Function<BooleanSupplier, Optional<ChunkReader>> copyOpener,
      Executor executor) {
    this.original = original;
    this.copyOpener = copyOpener;
    this.executor = executor;
  }

  @Override
  public ChunkRun read(long position, long end) {
    if (copy == null) {
      copy = CompletableFuture.supplyAsync(() -> copyOpener.apply(() -> isClosed), executor);
    }
    ChunkReader verified = copy.isDone() ? Futures.awaitResult(copy).orElse(null) : null;
    if (verified != null) {
      try {
        return verified.read(position, end);
      } catch (HometreeException e) {
        verified.close();
        copy = CompletableFuture.completedFuture(Optional.empty());
      }
    }
    try {
      return original.read(position, end);
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.OWNER_UNREACHABLE) {
        throw e;
      }
      return Futures.awaitResult(copy).orElseThrow(() -> e).read(position, end);
    }
  }

  @Override
  public int getPermissions() {
    return original.getPermissions();
  }

  @Override
  public boolean isConfirmedByOwner() {
    return original.isConfirmedByOwner();
  }

  @Override
  public void close() {
    isClosed = true;
    original.close();
    if (copy != null) {
      var _ = copy.thenAccept(opened -> opened.ifPresent(ChunkReader::close));
    }
  }
}
