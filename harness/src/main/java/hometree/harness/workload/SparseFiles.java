package hometree.harness.workload;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * Real files with their model's sizes that take one small block each: the start of their {@link
 * FileContent}, and then a hole. Two in five have a name that is not ASCII.
 */
public final class SparseFiles {
  public static final int STORED_BYTES = 1024;

  private static final int PREFIX_PERCENT = 40;
  private static final List<String> PREFIXES =
      List.of("Übersicht ", "Été ", "Niño ", "Łódź ", "Фото ", "Αθήνα ", "写真 ", "Måne ");

  private SparseFiles() {}

  static String formatName(GeneratedFile file) {
    long hash = VolumeModel.hashValues(file.directory(), 0);
    return Math.floorMod(hash, 100) < PREFIX_PERCENT
        ? PREFIXES.get(Math.floorMod(hash >> 32, PREFIXES.size())) + file.name()
        : file.name();
  }

  public static void writeContent(Path path, GeneratedFile file) throws IOException {
    ByteBuffer start = ByteBuffer.allocate(STORED_BYTES);
    new FileContent(file).readBytes(start, 0);
    try (RandomAccessFile output = new RandomAccessFile(path.toFile(), "rw")) {
      output.write(start.array(), 0, start.position());
      output.setLength(file.size());
    }
  }
}
