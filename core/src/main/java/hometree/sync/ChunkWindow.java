package hometree.sync;

import hometree.replica.Limits;
import hometree.store.log.Installation;
import hometree.store.log.Manifest;
import hometree.sync.peer.Message.ChunkRequest;
import hometree.sync.peer.Message.ChunkResponse;
import java.util.ArrayDeque;
import java.util.Deque;

/** The unanswered chunk requests to the source of a state transfer, which answers in order. */
final class ChunkWindow {
  /**
   * Fills a phone's link for over half a second. A replaced source still sends this much, and a
   * chunk of large values has five times the usual size.
   */
  private static final long MAX_REQUESTED_BYTES = 3 << 19;

  /**
   * The window doubles from this size with each response, so a trial wastes little of a slow link.
   */
  private static final long INITIAL_REQUESTED_BYTES = 128 << 10;

  private final PeerSession source;
  private final int maxChunkCount;
  private final Deque<ChunkRequest> requests = new ArrayDeque<>();
  private int nextIndex;
  private long windowBytes = INITIAL_REQUESTED_BYTES;

  ChunkWindow(PeerSession source, int firstIndex, Limits limits) {
    this.source = source;
    nextIndex = firstIndex;
    maxChunkCount = limits.transferWindowChunks();
  }

  PeerSession getSource() {
    return source;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  boolean hasRequestedAll(Manifest manifest) {
    return nextIndex >= manifest.chunks().size();
  }

  /**
   * Removes the request of {@code response} if it is the oldest one, and returns whether it was.
   */
  boolean completeRequest(ChunkResponse response) {
    if (!response.request().equals(requests.peek())) {
      return false;
    }
    requests.remove();
    windowBytes = Math.min(2 * windowBytes, MAX_REQUESTED_BYTES);
    return true;
  }

  /** Requests the next chunks of the last stage of {@code staged} until the window is full. */
  void sendRequests(StagedTransfer staging, Installation staged) {
    Manifest manifest = staged.getLastManifest();
    while (!hasRequestedAll(manifest)
        && requests.size() < maxChunkCount
        && countRequestedBytes(manifest) < windowBytes) {
      ChunkRequest request = staging.createRequest(staged, nextIndex++);
      if (request != null) {
        requests.add(request);
        source.send(request);
      }
    }
  }

  /** Returns the unfiltered size of the chunk that is arriving, or 0. */
  long getOldestChunkBytes(Manifest manifest) {
    return requests.isEmpty() ? 0 : manifest.chunks().get(requests.element().index()).byteCount();
  }

  /** Returns the most bytes that a full window of chunks of {@code manifest} can have. */
  long getCapacityBytes(Manifest manifest) {
    return maxChunkCount
        * manifest.chunks().stream().mapToLong(chunk -> chunk.byteCount()).max().orElse(0);
  }

  private long countRequestedBytes(Manifest manifest) {
    return requests.stream()
        .mapToLong(request -> manifest.chunks().get(request.index()).byteCount())
        .sum();
  }
}
