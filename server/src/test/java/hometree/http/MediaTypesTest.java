package hometree.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MediaTypesTest {
  @ParameterizedTest
  @CsvSource({
    "00001.MTS, video/mp2t",
    "a.3gp, video/3gpp",
    "a.heif, image/heif",
    "a.HEIC, image/heic",
    "a.opus, audio/ogg",
    "a.aac, audio/aac",
    "a.flac, audio/flac",
    "a.m4a, audio/mp4",
    "a.m4v, video/mp4",
    "a.mkv, video/x-matroska",
    "a.webm, video/webm",
    "a#1.docx, application/vnd.openxmlformats-officedocument.wordprocessingml.document",
    "a.epub, application/epub+zip",
    "a.md, text/markdown; charset=utf-8",
    "a.mjs, text/plain; charset=utf-8",
    "a.unknown1, application/octet-stream",
    "a.html?x, application/octet-stream",
    "pdf, application/octet-stream"
  })
  void choosesTheTypeByExtension(String name, String expected) {
    assertThat(MediaTypes.getUserContentType(name)).isEqualTo(expected);
  }
}
