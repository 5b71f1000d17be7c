package hometree.api.offline;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Sha256;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPOutputStream;

/**
 * Compressed chunks on disk, named by the digest of their content. Writes are not synced, so only
 * those of this process are trusted. Files that the disk refuses stay on the heap, up to a limit.
 * Thread-safe.
 */
final class ChunkStore {
  private static final int HASH_BYTES = 16;
  private static final String SUFFIX = ".chunk";
  private static final String FINGERPRINTS_SUFFIX = ".fingerprints" + SUFFIX;

  private final Path directory;
  private final Set<String> storedHashes = ConcurrentHashMap.newKeySet();

  private final long maxHeapBytes;
  private final Map<String, byte[]> heapFilesByName = new ConcurrentHashMap<>();

  ChunkStore(Path directory, long maxHeapBytes) {
    this.directory = directory;
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Returns the hash of {@code content}. */
  String putChunk(byte[] content) {
    String hash = HexFormat.of().formatHex(Sha256.computeDigest(content), 0, HASH_BYTES);
    if (!storedHashes.contains(hash)) {
      try {
        writeFile(hash + SUFFIX, compressBytes(content));
      } catch (IOException e) {
        throw createError(e);
      }
      storedHashes.add(hash);
    }
    return hash;
  }

  static byte[] compressBytes(byte[] content) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(content);
    }
    return compressed.toByteArray();
  }

  /** Stores the fingerprint of each entry of the chunk {@code hash}. */
  void putFingerprints(String hash, long[] fingerprints) {
    ByteBuffer buffer = ByteBuffer.allocate(fingerprints.length * Long.BYTES);
    buffer.asLongBuffer().put(fingerprints);
    writeFile(hash + FINGERPRINTS_SUFFIX, buffer.array());
  }

  private void writeFile(String name, byte[] bytes) {
    // Without truncation, because another thread may be reading the same content.
    try (RandomAccessFile file =
        new RandomAccessFile(Files.createDirectories(directory).resolve(name).toFile(), "rw")) {
      file.write(bytes);
      file.setLength(bytes.length);
    } catch (IOException e) {
      putHeapFile(name, bytes, e);
    }
  }

  private synchronized void putHeapFile(String name, byte[] bytes, IOException writeFailure) {
    long heapBytes = heapFilesByName.values().stream().mapToLong(file -> file.length).sum();
    if (!heapFilesByName.containsKey(name) && heapBytes + bytes.length > maxHeapBytes) {
      throw createError(writeFailure);
    }
    heapFilesByName.put(name, bytes);
  }

  LongBuffer readFingerprints(String hash) {
    return ByteBuffer.wrap(readFile(hash + FINGERPRINTS_SUFFIX)).asLongBuffer();
  }

  boolean containsChunks(Set<String> hashes) {
    return storedHashes.containsAll(hashes);
  }

  byte[] readCompressedChunk(String hash) {
    return readFile(hash + SUFFIX);
  }

  private byte[] readFile(String name) {
    byte[] heapFile = heapFilesByName.get(name);
    if (heapFile != null) {
      return heapFile;
    }
    try {
      return Files.readAllBytes(directory.resolve(name));
    } catch (IOException e) {
      storedHashes.clear(); // The next export writes its chunks again.
      throw createError(e);
    }
  }

  /** Deletes all other chunks. Must not overlap with {@link #putChunk}. */
  void retainChunks(Set<String> hashes) {
    storedHashes.retainAll(hashes);
    heapFilesByName.keySet().removeIf(name -> !hashes.contains(parseHash(name)));
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path file : files) {
        if (!hashes.contains(parseHash(file.getFileName().toString()))) {
          Files.delete(file);
        }
      }
    } catch (NoSuchFileException _) {
      // A full disk refused the directory, or another program is deleting it.
    } catch (IOException e) {
      throw createError(e);
    }
  }

  private static String parseHash(String fileName) {
    return fileName.split("\\.", 2)[0];
  }

  private static HometreeException createError(IOException cause) {
    return new HometreeException(
        ErrorCode.STORAGE_FAILURE,
        "cannot use the chunks for phones: " + cause.getMessage(),
        cause);
  }
}
