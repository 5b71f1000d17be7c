package hometree.platform.fuse;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hometree.mount.Mount;
import hometree.mount.MountSource;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mounts a source whose listing never catches up with the content that it serves. */
class FuseMountTest {
  private static final byte[] SERVED_BYTES = "newer content".getBytes(UTF_8);

  private record ServedFile(String text) implements MountSource.OpenFile {
    @Override
    public String getVersion() {
      return text;
    }

    @Override
    public long getSize() {
      return text.length();
    }

    @Override
    public Instant getModified() {
      return Instant.ofEpochSecond(2000);
    }

    @Override
    public void readFully(long position, byte[] target, int length) {
      System.arraycopy(text.getBytes(UTF_8), (int) position, target, 0, length);
    }

    @Override
    public void close() {}
  }

  /** Its opens return only once {@code concurrentOpenCount} of them have started. */
  private record LaggingSource(int concurrentOpenCount, AtomicInteger openCount)
      implements MountSource {
    @Override
    public Entry findEntry(String path) {
      return new Entry(path, path.substring(1), path.equals("/"), 3, Instant.ofEpochSecond(1000));
    }

    @Override
    public String findPath(String id) {
      return id;
    }

    @Override
    public Page listEntries(String path, @Nullable String cursor, int maxEntryCount) {
      return new Page(List.of(), null);
    }

    @Override
    public OpenFile openFile(String path, Entry entry) {
      int openNumber = openCount.incrementAndGet();
      if (path.equals("/changing") || (path.equals("/settling") && openNumber == 1)) {
        throw new ConcurrentModificationException("the file keeps changing");
      }
      waitUntil("all opens have started", () -> openCount.get() >= concurrentOpenCount);
      // Each open of "/versions-A-B" gets the next version.
      return new ServedFile(
          path.startsWith("/versions-")
              ? path.split("-", -1)[openNumber].repeat(4096)
              : new String(SERVED_BYTES, UTF_8));
    }

    @Override
    public @Nullable String getSessionToken() {
      return null;
    }

    @Override
    public List<Entry> listEntriesFrom(String path, long offset, int maxEntryCount) {
      return List.of();
    }

    @Override
    public long getTotalBytes() {
      return 0;
    }

    @Override
    public boolean isFileChange(RuntimeException failure) {
      return failure instanceof ConcurrentModificationException;
    }
  }

  /** A lookup of "/rotate" renames directory A from "daily.0" to "daily.1", and creates B. */
  private static final class RotatingSource implements MountSource {
    private volatile Map<String, String> idsByPath = Map.of("/daily.0", "A");

    @Override
    public @Nullable Entry findEntry(String path) {
      if (path.equals("/rotate")) {
        idsByPath = Map.of("/daily.1", "A", "/daily.0", "B");
      }
      if (path.equals("/rename")) {
        idsByPath = Map.of("/daily.1", "A", "/daily.2", "B");
      }
      if (path.startsWith("/daily.0") && !idsByPath.containsKey("/daily.0")) {
        return null;
      }
      String id = idsByPath.getOrDefault(path.replace("/file", ""), path);
      Instant modified = Instant.ofEpochSecond(2000);
      return path.endsWith("/file")
          ? new Entry(id + "-file", "file", false, 1, modified)
          : new Entry(id, path.substring(1), true, 0, modified);
    }

    @Override
    public @Nullable String findPath(String id) {
      return idsByPath.keySet().stream()
          .filter(path -> id.equals(idsByPath.get(path)))
          .findAny()
          .orElse(null);
    }

    @Override
    public Page listEntries(String path, @Nullable String cursor, int maxEntryCount) {
      return new Page(listEntriesFrom(path, 0, maxEntryCount), null);
    }

    @Override
    public List<Entry> listEntriesFrom(String path, long offset, int maxEntryCount) {
      return offset == 0 ? List.of(Objects.requireNonNull(findEntry(path + "/file"))) : List.of();
    }

    @Override
    public OpenFile openFile(String path, Entry entry) {
      return new ServedFile(entry.id().substring(0, 1));
    }

    @Override
    public String getSessionToken() {
      return Integer.toString(idsByPath.size());
    }

    @Override
    public long getTotalBytes() {
      return 0;
    }

    @Override
    public boolean isFileChange(RuntimeException failure) {
      return false;
    }
  }

  @TempDir Path directory;

  @BeforeEach
  void requireFuse() {
    assumeTrue(
        Files.isWritable(Path.of("/dev/fuse")) && Files.exists(Path.of("/usr/bin/fusermount3")),
        "FUSE 3 is not available");
  }

  @Test
  void versionThatIsNotListedYetOpensOnceAndHasItsOwnAttributes() throws IOException {
    LaggingSource source = new LaggingSource(1, new AtomicInteger());
    assertThat(
            runScript(source, "stat -c %s $1/a; exec 3<$1/a; stat -Lc '%s %Y' /dev/fd/3; cat <&3"))
        .isEqualTo("3\n13 2000\nnewer content");
    assertThat(source.openCount()).hasValue(1);
  }

  @Test
  void workingDirectoryStaysOnItsDirectoryWhenAnotherTakesItsName() throws IOException {
    String script =
        """
        cd $1/daily.0; cat file; stat $1/rotate >/dev/null; sleep 0.2
        cat file $1/daily.0/file $1/daily.1/file; ls
        """;
    assertThat(runScript(new RotatingSource(), script)).isEqualTo("AABAfile\n");
  }

  @Test
  void fileOpensJustAfterItsWorkingDirectoryIsRenamed() throws IOException {
    // Builtins, so that the second open precedes the expiry of the kernel's entry for the file.
    String script = "cd $1/daily.0; read <file; test -e $1/rename; read text <file; echo $text";
    assertThat(runScript(new RotatingSource(), script)).isEqualTo("A\n");
  }

  @Test
  void fileThatKeepsChangingIsStaleAndNotUnavailable() throws IOException {
    assertThat(runScript(new LaggingSource(1, new AtomicInteger()), "LC_ALL=C cat $1/changing"))
        .contains("Stale file handle");
  }

  @Test
  void fileThatStopsChangingOpensInTheSameCall() throws IOException {
    assertThat(runScript(new LaggingSource(1, new AtomicInteger()), "cat $1/settling"))
        .isEqualTo("newer content");
  }

  @Test
  void slowOpensDoNotBlockEachOther() throws IOException {
    LaggingSource source = new LaggingSource(24, new AtomicInteger());
    assertThat(runScript(source, "for name in {1..24}; do cat $1/$name & done | wc -c"))
        .isEqualTo(24 * SERVED_BYTES.length + "\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "bb", "bbb"})
  @RequiresPrograms("python3")
  void sendfileAndFstatStayOnTheOpenedVersion(String newText) throws IOException {
    String script =
        """
        python3 - $1/versions-aa-%s <<END
        import os, sys
        old = os.open(sys.argv[1], os.O_RDONLY)
        os.sendfile(1, old, None, 1)
        new = os.open(sys.argv[1], os.O_RDONLY)
        os.fstat(new)
        os.sendfile(os.memfd_create("copy"), new, None, 1 << 20)
        while os.sendfile(1, old, None, 1 << 20): pass
        print(os.fstat(old).st_size, os.fstat(new).st_size, end="")
        END
        """
            .formatted(newText);

    assertThat(runScript(new LaggingSource(1, new AtomicInteger()), script))
        .isEqualTo("a".repeat(8192) + "8192 " + 4096 * newText.length());
  }

  /** The kernel repeats such an open without a lookup, so it never takes the newer version. */
  @Test
  void failedReopenOfADescriptorLeavesNoOldVersionForLaterOpens() throws IOException {
    String script =
        """
        file=$1/versions-a-b-c-d-d
        exec 3<$file
        cat /dev/fd/3 2>/dev/null
        : <$1/other # Advances the version.
        sleep 0.2 # The cached name expires.
        head -c 1 $file
        """;
    assertThat(runScript(new LaggingSource(1, new AtomicInteger()), script)).isEqualTo("d");
  }

  @Test
  void concurrentOpensEachGetTheirOwnVersion() throws IOException {
    String script = "for index in {1..4}; do head -c 1 $1/versions-a-b-c-d & done; wait";
    assertThat(runScript(new LaggingSource(4, new AtomicInteger()), script).toCharArray())
        .containsExactlyInAnyOrder('a', 'b', 'c', 'd');
  }

  @Test
  void unmountSucceedsWhileAFileIsOpen() throws IOException {
    Mount mount = FuseMount.mountTree(new LaggingSource(1, new AtomicInteger()), directory);
    Process reader =
        new ProcessBuilder("bash", "-c", "exec 3<$0/a; echo; read", directory.toString()).start();
    try (mount;
        InputStream output = reader.getInputStream()) {
      assertThat(output.read()).isEqualTo('\n');
    } finally {
      reader.destroy();
    }
    waitUntil("the directory is unmounted", () -> !Files.exists(directory.resolve("a")));
  }

  /** Returns the output of {@code script}, whose first argument is the mount point. */
  private String runScript(MountSource source, String script) throws IOException {
    Set<Thread> earlierLoops = listLoopThreads();
    String output;
    long closeStartNanos;
    try (Mount _ = FuseMount.mountTree(source, directory)) {
      Process process =
          new ProcessBuilder("bash", "-c", script, "bash", directory.toString())
              .redirectErrorStream(true)
              .start();
      output = new String(process.getInputStream().readAllBytes(), UTF_8);
      closeStartNanos = System.nanoTime();
    }
    if (System.nanoTime() - closeStartNanos >= FuseMount.CLOSE_TIMEOUT.toNanos()) {
      // A mount namespace that another process created meanwhile holds a copy of the mount, and
      // with it the loop. Deleting the mount point detaches that copy.
      Files.delete(directory);
      Files.createDirectory(directory);
      waitUntil("the loop has ended", () -> earlierLoops.containsAll(listLoopThreads()));
    }
    assertThat(listLoopThreads()).as("the loops after the unmount").isSubsetOf(earlierLoops);
    return output;
  }

  private static Set<Thread> listLoopThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("fuse"))
        .collect(Collectors.toSet());
  }
}
