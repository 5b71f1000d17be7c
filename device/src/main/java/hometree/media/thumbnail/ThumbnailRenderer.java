package hometree.media.thumbnail;

import hometree.media.MediaSource;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** Renders photos and videos, one per processor at a time, in order of arrival. Thread-safe. */
public final class ThumbnailRenderer {
  private static final int MAX_CONCURRENCY = 8;

  /** The heap that one rendering at {@link ThumbnailSize#PREVIEW} can occupy. */
  private static final long RENDERING_BYTES = 32L << 20;

  private final ProgramRunner runner;
  private final Queue<ProgramDecoder> idleDecoders = new ConcurrentLinkedQueue<>();
  private final Semaphore permits;

  /** Keeps the temporary files of {@code runner}'s programs below {@code temporaryDirectory}. */
  public ThumbnailRenderer(ProgramRunner runner, Path temporaryDirectory) {
    this.runner = runner;
    ResourceBudget budget = ResourceBudget.PROCESS;
    int concurrency =
        Math.clamp(
            Math.ceilDiv(budget.getShareBytes(HeapShare.JOBS), RENDERING_BYTES),
            1,
            Math.min(budget.getProcessorCount(), MAX_CONCURRENCY));
    for (int index = 0; index < concurrency; index++) {
      idleDecoders.add(new ProgramDecoder(runner, temporaryDirectory.resolve("decoder-" + index)));
    }
    permits = new Semaphore(concurrency, true);
  }

  public List<MediaProgram> listMissingPrograms() {
    return Arrays.stream(MediaProgram.values())
        .filter(program -> !runner.isInstalled(program))
        .toList();
  }

  /**
   * Returns an upright sRGB JPEG of {@code source}, which is never enlarged.
   *
   * @throws HometreeException with {@code UNSUPPORTED_MEDIA} if {@code source} cannot be decoded
   *     within the limits; with {@code MISSING_DECODER} if that needs a program; with another code
   *     if this device fails, such as for a full disk; or as a read of {@code source} throws it
   */
  public byte[] renderThumbnail(MediaSource source, ThumbnailSize size) {
    permits.acquireUninterruptibly();
    ProgramDecoder decoder = idleDecoders.remove();
    try {
      try {
        return new Rendering(runner, decoder, source, size.getEdgePixels()).renderFile();
      } catch (HometreeException e) {
        throw e;
      } catch (IOException | RuntimeException e) {
        throw new HometreeException(
            ErrorCode.UNSUPPORTED_MEDIA,
            "it has no thumbnail because it is damaged or unsupported: " + e.getMessage());
      } finally {
        // Decoders disguise a failed read, or take it for a truncated image.
        source.rethrowReadFailure();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      idleDecoders.add(decoder);
      permits.release();
    }
  }
}
