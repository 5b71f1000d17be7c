package hometree.platform.linux;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.Namespaces;
import hometree.testing.RequiresPrograms;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

@RequiresPrograms("ip")
class RouteWatcherTest {
  @Test
  void reportsAnInterfaceThatComesUp() throws Exception {
    Namespaces.assumeSupported();
    assertThat(Namespaces.startJava(List.of("unshare", "-rn"), InNamespace.class).waitFor())
        .isZero();
  }

  static final class InNamespace {
    void main() throws Exception {
      Semaphore notifications = new Semaphore(0);
      try (var _ = RouteWatcher.watchRoutes(notifications::release)) {
        assertThat(notifications.tryAcquire(100, TimeUnit.MILLISECONDS)).isFalse();
        new ProcessBuilder("ip", "link", "set", "lo", "up").start().waitFor();
        assertThat(notifications.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      }
    }
  }
}
