package hometree.harness.web;

import hometree.harness.process.ChildProcesses;
import java.awt.Color;
import java.awt.GradientPaint;
import java.awt.Graphics2D;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.imageio.ImageIO;
import javax.sound.sampled.AudioFileFormat;
import javax.sound.sampled.AudioFormat;
import javax.sound.sampled.AudioInputStream;
import javax.sound.sampled.AudioSystem;

/** Writes a small valid file of each type that the page previews. */
final class SampleMedia {
  static final int PHOTO_WIDTH = 640;
  static final int VIDEO_WIDTH = 96;

  private static final int SAMPLES_PER_SECOND = 8000;

  private SampleMedia() {}

  static void writePhoto(Path file) throws IOException {
    BufferedImage image = new BufferedImage(PHOTO_WIDTH, 480, BufferedImage.TYPE_INT_RGB);
    Graphics2D graphics = image.createGraphics();
    graphics.setPaint(new GradientPaint(0, 0, new Color(0x6fb3e8), 0, 480, new Color(0x3d7a3a)));
    graphics.fillRect(0, 0, PHOTO_WIDTH, 480);
    ImageIO.write(image, "jpeg", file.toFile());
  }

  static void writeHeicPhoto(Path file, Path temporaryFile) throws IOException {
    writePhoto(temporaryFile);
    ChildProcesses.runCommand(
            new ProcessBuilder("heif-enc", "-o", file.toString(), temporaryFile.toString()))
        .requireSuccess();
  }

  /** Writes one second of silence. */
  static void writeAudio(Path file) throws IOException {
    AudioFormat format = new AudioFormat(SAMPLES_PER_SECOND, 16, 1, true, false);
    ByteArrayInputStream samples = new ByteArrayInputStream(new byte[2 * SAMPLES_PER_SECOND]);
    AudioSystem.write(
        new AudioInputStream(samples, format, SAMPLES_PER_SECOND),
        AudioFileFormat.Type.WAVE,
        file.toFile());
  }

  static void writeVideo(Path file) {
    ProcessBuilder command =
        new ProcessBuilder(
            "ffmpeg",
            "-f",
            "lavfi",
            "-i",
            "testsrc=duration=1:size=" + VIDEO_WIDTH + "x64",
            "-pix_fmt",
            "yuv420p",
            file.toString());
    ChildProcesses.runCommand(command).requireSuccess();
  }

  static void writePdf(Path file) throws IOException {
    Files.writeString(
        file,
        """
        %PDF-1.4
        1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
        2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
        3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 200 200]>> endobj
        trailer <</Root 1 0 R>>
        %%EOF
        """);
  }
}
