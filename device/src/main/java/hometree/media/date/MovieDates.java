package hometree.media.date;

import static hometree.media.date.Evidence.CONTAINER_TIME;
import static hometree.media.date.Evidence.DIGITIZED_TIME;
import static hometree.media.date.Evidence.ORIGINAL_TIME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.media.MediaBox;
import hometree.media.MediaMetadata;
import hometree.media.MediaSource;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reads the dates of an MP4, QuickTime or 3GP file. Its header holds UTC. Each camera maker adds
 * the local time in a box of its own design, but always as text, so no box needs its own parser.
 */
final class MovieDates {
  private static final int MAX_TEXT_BYTES = 4 << 20;

  private MovieDates() {}

  static void collectDates(MediaSource source, DateCollector dates) throws IOException {
    MediaBox.forEachBox(
        source,
        box -> {
          if (box.type().equals("moov")) {
            MediaBox.forEachBox(box.payload(), child -> collectBoxDates(child, dates));
          } else {
            collectBoxDates(box, dates);
          }
        });
  }

  private static void collectBoxDates(MediaBox box, DateCollector dates) throws IOException {
    switch (box.type()) {
      case "mvhd" -> {
        ByteBuffer header = ByteBuffer.wrap(box.payload().readBytes(0, Integer.BYTES + Long.BYTES));
        long seconds =
            header.get(0) == 1 ? header.getLong(4) : Integer.toUnsignedLong(header.getInt(4));
        dates.addUtcTime(CONTAINER_TIME, DateCollector.QUICKTIME_EPOCH_SECONDS + seconds);
      }
      case "udta", "meta", "uuid" -> {
        String text = box.payload().readLatin1(0, MAX_TEXT_BYTES);
        String packet = MediaMetadata.findXmpPacket(text);
        if (!packet.isEmpty()) {
          ImageDates.collectXmpDates(
              packet.getBytes(ISO_8859_1), ORIGINAL_TIME, DIGITIZED_TIME, dates);
        }
        // The other dates in XMP are those of edits.
        VideoDates.collectTextDates(
            MediaMetadata.removeXmpPacket(FreeTextTags.eraseMovieTags(text)), dates);
      }
      default -> {}
    }
  }
}
