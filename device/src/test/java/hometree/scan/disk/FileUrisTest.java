package hometree.scan.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileUrisTest {
  @ParameterizedTest
  @ValueSource(strings = {"file:///", "file:///mnt/a%20b/100%25", "file:///mnt/%FF%C3%A9"})
  void unixPathKeepsItsBytes(String uri) {
    assertThat(FileUris.encodePath(Path.of(URI.create(uri)))).isEqualTo(uri);
  }

  @ParameterizedTest
  @CsvSource({
    "D:\\, file:///D:/",
    "C:\\My files\\100%20#1, file:///C:/My%20files/100%2520%231",
    "\\\\nas_1\\photos$\\2024, file://nas_1/photos$/2024"
  })
  void windowsPathHasItsDriveOrServer(String path, String expectedUri) {
    assertThat(FileUris.encodeWindowsPath(path)).isEqualTo(expectedUri);
  }
}
