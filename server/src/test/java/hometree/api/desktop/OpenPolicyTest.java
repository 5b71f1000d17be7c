package hometree.api.desktop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenPolicyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.exe",
        "a.pdf.EXE",
        "a.sh",
        "a.desktop",
        "a.lnk",
        "a.jar",
        "a.deb",
        "a.dmg",
        "a.iso",
        "a.py",
        "a.js",
        "a.html",
        "a.svg",
        "a.docm",
        "a.command",
        "a.AppImage",
        "a.url",
        "pdf",
        ".pdf",
        "a.pdf ",
        "a.pdf."
      })
  void refusesNamesThatCouldRun(String name) {
    assertThatThrownBy(() -> OpenPolicy.requirePassiveName(name))
        .hasMessageContaining("could run it");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.docx", "Tax 2016.PDF", "a.exe.txt", "IMG.heic", "00001.MTS", "a.zip"})
  void acceptsDocumentsAndMedia(String name) {
    assertThatCode(() -> OpenPolicy.requirePassiveName(name)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#!/bin/sh\n",
        "\357\273\277[Desktop Entry]\n",
        "\177ELF\2",
        "MZ\220\0",
        "\317\372\355\376",
        "# a\n\n[Desktop Entry]\nExec=a"
      })
  void refusesProgramsUnderAnyName(String content, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("a.pdf"), content, ISO_8859_1);
    assertThatThrownBy(() -> OpenPolicy.requirePassiveContent(file))
        .hasMessageContaining("that of a program");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "%PDF-1.4", "MZ,Mozambique\n", "# Notes\n#!important"})
  void acceptsOtherContent(String content, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("a.txt"), content, ISO_8859_1);
    assertThatCode(() -> OpenPolicy.requirePassiveContent(file)).doesNotThrowAnyException();
  }
}
