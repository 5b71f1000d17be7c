package hometree.platform.disk;

import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.UnaryOperator;

/**
 * A {@link DirectoryHandle} for a system without directory descriptors. It refuses the links that
 * exist when a child is opened.
 *
 * @param toLocalName returns its argument if this system can store that name
 */
public record PathDirectoryHandle(Path directory, UnaryOperator<String> toLocalName)
    implements DirectoryHandle {
  @Override
  public Path getPath() {
    return directory;
  }

  @Override
  public Path resolve(FileName name) {
    String text = name.toString();
    if (!FileName.of(toLocalName.apply(text)).equals(name)) {
      throw new InvalidPathException(text, "the host's operating system does not allow this name");
    }
    return directory.resolve(text);
  }

  @Override
  public FileName getName(Path entry) {
    return FileName.of(String.valueOf(entry.getFileName()));
  }

  @Override
  public DirectoryHandle openChild(FileName name) throws IOException {
    Path child = resolve(name);
    BasicFileAttributes attributes =
        Files.readAttributes(child, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    // A junction of Windows is both a directory and "other".
    if (!attributes.isDirectory() || attributes.isOther()) {
      throw new NotDirectoryException(child.toString());
    }
    return new PathDirectoryHandle(child, toLocalName);
  }

  @Override
  public void close() {}
}
