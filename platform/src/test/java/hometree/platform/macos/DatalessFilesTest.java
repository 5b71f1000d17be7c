package hometree.platform.macos;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Uses a mock of setiopolicy_np(3), whose constants are in Darwin's {@code sys/resource.h}. */
@SuppressWarnings("restricted")
class DatalessFilesTest {
  private final List<List<Integer>> calls = new ArrayList<>();

  @Test
  void openingAVolumeDisablesDownloadsForTheProcess() throws ReflectiveOperationException {
    FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    MethodHandle target =
        MethodHandles.lookup().bind(this, "recordCall", descriptor.toMethodType());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mock = Linker.nativeLinker().upcallStub(target, descriptor, arena);

      new MacOsPlatform(name -> Optional.of(mock).filter(_ -> name.equals("setiopolicy_np")))
          .openVolume(Path.of("/Users"));
    }

    assertThat(calls).containsExactly(List.of(3, 0, 1));
  }

  int recordCall(int type, int scope, int policy) {
    calls.add(List.of(type, scope, policy));
    return 0;
  }
}
