package hometree.cli.command;

import hometree.cli.client.FileUpload;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.runtime.SpooledList;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.ignore.DirectoryTraits;
import hometree.scan.ignore.PathClasses;
import hometree.tree.column.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Collects the files that {@code put} uploads, and reports those that it leaves out. */
final class LocalSources implements AutoCloseable {
  private final CommandContext context;
  private final SpooledList<FileUpload> files = new SpooledList<>(FileUpload.CODEC);
  private final SpooledList<String> emptyDirectories = new SpooledList<>(SpooledList.Codec.STRING);
  private int failedCount;

  LocalSources(CommandContext context) {
    this.context = context;
  }

  /** Adds an argument under its own name. Only an argument is followed if it is a link. */
  void addPath(Path path) {
    Path name = path.toAbsolutePath().normalize().getFileName();
    if (name == null) {
      throw CommandException.ofUsage(path + " has no name in the tree: give the directories in it");
    }
    try {
      addEntry(path, name.toString(), Files.readAttributes(path, BasicFileAttributes.class));
    } catch (IOException e) {
      throw new CommandException("cannot read " + path + ": " + Formats.formatIoFailure(e), e);
    }
  }

  List<FileUpload> getFiles() {
    return files;
  }

  List<String> getEmptyDirectories() {
    return emptyDirectories;
  }

  int getFailedCount() {
    return failedCount;
  }

  @Override
  public void close() {
    files.close();
    emptyDirectories.close();
  }

  private void addEntry(Path path, String name, BasicFileAttributes attributes) throws IOException {
    if (attributes.isRegularFile()) {
      files.add(new FileUpload(path, name, attributes));
    } else if (!attributes.isDirectory()) {
      reportSkipped(path, attributes.isSymbolicLink() ? "a symbolic link" : "not a regular file");
    } else if (isStateDirectory(path)) {
      reportSkipped(path, "a state directory of hometree, with its keys");
    } else if (!path.endsWith(VolumeFileSystem.MARKER_DIRECTORY)) {
      addChildren(path, name);
    }
  }

  private void addChildren(Path directory, String name) throws IOException {
    List<Path> children;
    try (Stream<Path> listing = Files.list(directory)) {
      children = listing.map(Path::getFileName).sorted().toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (children.isEmpty()) {
      emptyDirectories.add(name);
    }
    Set<FileName> signatureNames =
        children.stream()
            .map(LocalSources::getName)
            .filter(DirectoryTraits.SIGNATURE_NAMES::contains)
            .collect(Collectors.toSet());
    Path realDirectory = directory.toRealPath();
    for (Path fileName : children) {
      Path child = directory.resolve(fileName);
      try {
        String childName = requireTextName(child);
        BasicFileAttributes attributes =
            Files.readAttributes(child, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (isCredential(realDirectory.resolve(childName), attributes, signatureNames)) {
          throw new IOException(
              "it may hold credentials, which every device could then read; to upload it, give it as an argument");
        }
        addEntry(child, name + "/" + childName, attributes);
      } catch (IOException e) {
        failedCount++;
        context
            .getTerminal()
            .printError("cannot upload " + child + ": " + Formats.formatIoFailure(e));
      }
    }
  }

  private static boolean isStateDirectory(Path directory) {
    try {
      Path file = directory.resolve("format");
      return Files.isRegularFile(file)
          && DirectoryTraits.isStateFile(getName(file), () -> Files.newInputStream(file));
    } catch (IOException reportedForTheFile) {
      return false;
    }
  }

  private static boolean isCredential(
      Path path, BasicFileAttributes attributes, Set<FileName> siblingNames) {
    List<String> names = new ArrayList<>();
    path.forEach(name -> names.add(Names.foldText(name.toString())));
    return (attributes.isRegularFile() || attributes.isDirectory())
        && !path.endsWith(VolumeFileSystem.MARKER_DIRECTORY)
        && PathClasses.isPrivateEntry(names, attributes.isDirectory(), siblingNames);
  }

  private static FileName getName(Path path) {
    return FileName.of(String.valueOf(path.getFileName()));
  }

  private static String requireTextName(Path path) throws IOException {
    String name = String.valueOf(path.getFileName());
    try {
      if (path.resolveSibling(name).equals(path)) {
        return name;
      }
    } catch (InvalidPathException e) {
      // The locale cannot encode the replacement character.
    }
    throw new IOException("its name is not valid UTF-8; rename it");
  }

  private void reportSkipped(Path path, String reason) {
    context.getTerminal().printNotice("Skipped " + path + ": it is " + reason + ".");
  }
}
