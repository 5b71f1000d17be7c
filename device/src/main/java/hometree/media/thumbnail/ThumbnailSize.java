package hometree.media.thumbnail;

import hometree.media.MediaSource;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The sizes in which a file is rendered. */
public enum ThumbnailSize {
  /** For a tile. */
  THUMBNAIL(320),
  /** For a whole screen, where the browser cannot decode the original. */
  PREVIEW(1600);

  private final int edgePixels;

  ThumbnailSize(int edgePixels) {
    this.edgePixels = edgePixels;
  }

  /** Returns the greatest width and height of a rendered image. */
  public int getEdgePixels() {
    return edgePixels;
  }

  /** Returns whether the width or the height of {@code jpeg} reaches {@link #getEdgePixels}. */
  public boolean isFilledBy(byte[] jpeg) {
    try {
      JpegImage image = JpegImage.parseHeader(MediaSource.of(jpeg), 0);
      return image != null && Math.max(image.width(), image.height()) >= edgePixels;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
