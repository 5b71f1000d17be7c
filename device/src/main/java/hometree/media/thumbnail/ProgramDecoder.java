package hometree.media.thumbnail;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SPARSE;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.media.MediaSource;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.DiskEnvironment;
import hometree.runtime.DiskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Scales one file at a time with a {@link MediaProgram}. The program gets a private copy of the
 * verified bytes under a fixed name, so it sees neither a changing file nor a user's text.
 */
final class ProgramDecoder {
  /** The first frames of a video, and its index, are within this distance of its two ends. */
  private static final long MIN_VIDEO_END_BYTES = 8L << 20;

  private static final long MAX_VIDEO_END_BYTES = 64L << 20;
  private static final int VIDEO_BYTES_PER_INDEX_BYTE = 128;
  private static final int COPY_BUFFER_BYTES = 256 << 10;
  private static final String INPUT = "input";

  /** A JPEG that declares 65,000 pixels per edge gives a bitmap of 200 MB at the smallest scale. */
  private static final long MAX_OUTPUT_BYTES = 32L << 20;

  private final ProgramRunner runner;
  private final Path directory;

  /** Refuses a conversion while a call of an earlier one is unanswered, which could disturb it. */
  private final DiskQueue queue =
      new DiskQueue(new DiskEnvironment(), DiskQueue.BLOCKED_THRESHOLD, () -> {});

  /** Uses {@code directory}, which no other instance shares, for temporary files. */
  ProgramDecoder(ProgramRunner runner, Path directory) {
    this.runner = runner;
    this.directory = directory;
  }

  /** Returns a BMP of {@code jpeg} at {@code eighths}/8 of its size, with its stored colours. */
  byte[] scaleJpeg(MediaSource jpeg, int eighths) throws IOException {
    String arguments = "-scale " + eighths + "/8 -bmp -outfile output.bmp input";
    return convert(MediaProgram.DJPEG, arguments, jpeg, jpeg.getSize(), "output.bmp");
  }

  /** Returns an upright sRGB JPEG of {@code image}, at most {@code edgePixels} wide and high. */
  byte[] scaleImage(MediaSource image, int edgePixels) throws IOException {
    // libvips uses the preview in a HEIC file, typically of 320 pixels, only for a smaller result.
    String arguments =
        "thumbnail input output.jpg[Q=80,strip,background=255] "
            + (edgePixels - 1)
            + " --size down --export-profile srgb";
    try {
      return convert(
          MediaProgram.VIPS,
          arguments + " --import-profile srgb",
          image,
          image.getSize(),
          "output.jpg");
    } catch (ProgramRunner.ExitStatusException _) {
      // libvips 8.14 needs --import-profile for untagged RGB, and refuses it for greyscale.
      return convert(MediaProgram.VIPS, arguments, image, image.getSize(), "output.jpg");
    }
  }

  /** Returns an upright JPEG of the first frame of {@code video}, as {@link #scaleImage} does. */
  byte[] scaleVideoFrame(MediaSource video, int edgePixels) throws IOException {
    // The format list excludes playlists, which name other files and URLs.
    String arguments =
        "-nostdin -threads 1 -filter_threads 1 -protocol_whitelist file"
            + " -format_whitelist mov,avi,matroska,mpegts,mpeg,mpegvideo,asf,flv,ogg,dv,mxf"
            + " -i input -map 0:V:0 -frames:v 1 -threads 1 -q:v 4 -vf"
            + " scale=iw*sar:ih,scale='min(iw,EDGE)':'min(ih,EDGE)'"
            + ":force_original_aspect_ratio=decrease,setsar=1 output.jpg";
    long endBytes =
        Math.clamp(
            video.getSize() / VIDEO_BYTES_PER_INDEX_BYTE, MIN_VIDEO_END_BYTES, MAX_VIDEO_END_BYTES);
    return convert(
        MediaProgram.FFMPEG,
        arguments.replace("EDGE", Integer.toString(edgePixels)),
        video,
        endBytes,
        "output.jpg");
  }

  private byte[] convert(
      MediaProgram program, String arguments, MediaSource source, long endBytes, String outputName)
      throws IOException {
    Path input = directory.resolve(INPUT);
    Path output = directory.resolve(outputName);
    try {
      writeInput(source, endBytes, input);
      runOnDisk(() -> Files.deleteIfExists(output));
      try {
        runner.runProgram(program, List.of(arguments.split(" ")), directory);
      } catch (ProgramRunner.ExitStatusException e) {
        if (directory.toFile().getUsableSpace() < COPY_BUFFER_BYTES) {
          throw createStorageFailure(e);
        }
        throw e;
      }
      if (Files.size(output) > MAX_OUTPUT_BYTES) {
        throw new IOException("its scaled image exceeds " + MAX_OUTPUT_BYTES + " bytes");
      }
      return Files.readAllBytes(output);
    } finally {
      try {
        runOnDisk(() -> Files.deleteIfExists(input));
        runOnDisk(() -> Files.deleteIfExists(output));
      } catch (HometreeException _) {
        // It would replace the cause; the next conversion deletes what remains.
      }
    }
  }

  private void writeInput(MediaSource source, long endBytes, Path input) {
    runOnDisk(() -> Files.createDirectories(directory));
    runOnDisk(() -> Files.deleteIfExists(input)); // A killed process leaves its files behind.
    FileChannel channel = runOnDisk(() -> FileChannel.open(input, CREATE_NEW, WRITE, SPARSE));
    try {
      long headEnd = Math.min(endBytes, source.getSize());
      copyRange(source, 0, headEnd, channel);
      copyRange(source, Math.max(headEnd, source.getSize() - endBytes), source.getSize(), channel);
    } catch (IOException e) {
      throw createStorageFailure(e);
    } finally {
      queue.closeResource(channel);
    }
  }

  private <T> T runOnDisk(DiskQueue.Task<T> call) {
    return DiskQueue.callWithoutBlockedDisks(() -> {
      try {
        return queue.runCall(call);
      } catch (IOException e) {
        throw createStorageFailure(e);
      }
    });
  }

  private static HometreeException createStorageFailure(IOException cause) {
    return new HometreeException(
        ErrorCode.STORAGE_FAILURE,
        "the decoder's temporary files cannot be written (%s); free space on the state directory's disk of the device that holds the file"
            .formatted(cause.getMessage()),
        cause);
  }

  private void copyRange(MediaSource source, long start, long end, FileChannel target)
      throws IOException {
    byte[] buffer = new byte[COPY_BUFFER_BYTES];
    for (long position = start; position < end; position += buffer.length) {
      int count = source.read(position, buffer, 0, (int) Math.min(buffer.length, end - position));
      ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, count);
      while (bytes.hasRemaining()) {
        long writePosition = position + bytes.position();
        runOnDisk(() -> target.write(bytes, writePosition));
      }
    }
  }
}
