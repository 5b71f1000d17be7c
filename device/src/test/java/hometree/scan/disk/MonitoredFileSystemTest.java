package hometree.scan.disk;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.runtime.DiskEnvironment;
import hometree.runtime.DiskQueue;
import hometree.scan.disk.MarkerDirectories.ContentWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which parts of a streamed call count as waiting for the disk. */
class MonitoredFileSystemTest {
  private final List<Boolean> timedSteps = new ArrayList<>();

  private long nowNanos;
  private final DiskQueue queue =
      new DiskQueue(
          new DiskEnvironment() {
            @Override
            public long getMonotonicNanos() {
              return nowNanos;
            }
          },
          Duration.ofNanos(1),
          () -> {});

  private final MetadataFiles files =
      new MetadataFiles() {
        @Override
        public InputStream openFile(String name) {
          return new ByteArrayInputStream(new byte[0]) {
            @Override
            public synchronized int read(byte[] target, int offset, int length) {
              recordStep();
              return -1;
            }
          };
        }

        @Override
        public void replaceFile(String name, ContentWriter writer) throws IOException {
          writer.writeTo(
              new OutputStream() {
                @Override
                public void write(int value) {
                  recordStep();
                }
              });
          recordStep();
        }
      };

  private final VolumeFileSystem fileSystem =
      MonitoredFileSystem.wrapForScanner(
          (VolumeFileSystem)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {VolumeFileSystem.class},
                  (_, _, _) -> files),
          queue);

  @Test
  void readOfAMetadataFileIsTimed() throws IOException {
    try (InputStream input = fileSystem.getMetadataFiles().openFile("inodes")) {
      recordStep();
      assertThat(input.read()).isEqualTo(-1);
    }

    assertThat(timedSteps).containsExactly(false, true);
  }

  @Test
  void writesAreTimedButNotTheirProducer() throws IOException {
    fileSystem
        .getMetadataFiles()
        .replaceFile(
            "inodes",
            output -> {
              recordStep();
              output.write(1);
            });

    assertThat(timedSteps).containsExactly(false, true, true);
  }

  private void recordStep() {
    nowNanos++;
    timedSteps.add(queue.getMonitor().isBlocked());
  }
}
