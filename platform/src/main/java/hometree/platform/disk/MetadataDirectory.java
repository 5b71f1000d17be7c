package hometree.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.scan.disk.MarkerDirectories;
import hometree.scan.disk.MarkerDirectories.ContentWriter;
import hometree.scan.disk.MetadataFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** The {@link MetadataFiles} in a real {@code directory}. */
record MetadataDirectory(Path directory) implements MetadataFiles {
  private static final String TEMPORARY_NAME = "metadata.new";

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(requireDirectory())) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return Files.newInputStream(requireFile(name), NOFOLLOW_LINKS);
  }

  @Override
  public void replaceFile(String name, ContentWriter writer) throws IOException {
    MarkerDirectories.replaceFile(
        requireDirectory().resolve(name), directory.resolve(TEMPORARY_NAME), writer);
  }

  @Override
  public void appendToFile(String name, byte[] content, boolean isDurable) throws IOException {
    Path file = requireFile(name);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.APPEND, NOFOLLOW_LINKS)) {
      Channels.newOutputStream(channel).write(content);
      if (isDurable) {
        channel.force(false);
      }
    } catch (AccessDeniedException e) {
      // A host with another user ID owns the file.
      replaceFile(
          name,
          output -> {
            try (InputStream input = openFile(name)) {
              input.transferTo(output);
            }
            output.write(content);
          });
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(requireDirectory().resolve(name));
  }

  @Override
  public long readUsableBytes() throws IOException {
    return Files.getFileStore(directory).getUsableSpace();
  }

  private Path requireDirectory() throws NoSuchFileException {
    if (!Files.isDirectory(directory, NOFOLLOW_LINKS)) {
      throw new NoSuchFileException(directory.toString());
    }
    return directory;
  }

  private Path requireFile(String name) throws NoSuchFileException {
    Path file = requireDirectory().resolve(name);
    if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      throw new NoSuchFileException(file.toString());
    }
    return file;
  }
}
