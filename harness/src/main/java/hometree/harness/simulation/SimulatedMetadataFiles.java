package hometree.harness.simulation;

import hometree.scan.disk.MarkerDirectories.ContentWriter;
import hometree.scan.disk.MetadataFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * The files beside the marker of {@code volume}, whose disk can be pulled before and after each
 * write.
 */
record SimulatedMetadataFiles(SimulatedVolume volume) implements MetadataFiles {
  @Override
  public List<String> listFiles() throws IOException {
    return List.copyOf(volume.requireMountedDisk().metadataFiles.keySet());
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    byte[] content = volume.requireMountedDisk().metadataFiles.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return new ByteArrayInputStream(content);
  }

  @Override
  public void replaceFile(String name, ContentWriter writer) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    writer.writeTo(content);
    volume.runWrite(disk -> disk.metadataFiles.put(name, content.toByteArray()));
  }

  @Override
  public void appendToFile(String name, byte[] content, boolean isDurable) throws IOException {
    replaceFile(
        name,
        output -> {
          openFile(name).transferTo(output);
          output.write(content);
        });
  }

  @Override
  public void deleteFile(String name) throws IOException {
    volume.runWrite(disk -> disk.metadataFiles.remove(name));
  }
}
