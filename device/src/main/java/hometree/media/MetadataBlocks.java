package hometree.media;

import com.drew.imaging.jpeg.JpegProcessingException;
import com.drew.imaging.jpeg.JpegSegmentData;
import com.drew.imaging.jpeg.JpegSegmentType;
import com.drew.imaging.tiff.TiffProcessingException;
import com.drew.imaging.tiff.TiffReader;
import com.drew.lang.RandomAccessReader;
import com.drew.lang.SequentialByteArrayReader;
import com.drew.metadata.Metadata;
import com.drew.metadata.exif.ExifDirectoryBase;
import com.drew.metadata.exif.ExifTiffHandler;
import com.drew.metadata.exif.PanasonicRawIFD0Directory;
import com.drew.metadata.iptc.IptcReader;
import com.drew.metadata.photoshop.PhotoshopDirectory;
import com.drew.metadata.xmp.XmpReader;
import java.io.IOException;
import java.util.Set;

/**
 * Parses the EXIF, XMP and IPTC blocks of one file in bounded memory. metadata-extractor allocates
 * whatever length a file declares, so it gets no container, maker note or extended XMP packet.
 */
final class MetadataBlocks {
  private static final int MAX_DIRECTORY_COUNT = 256;
  private static final int MAX_TAG_BYTES = 256;
  private static final int MAX_IPTC_BYTES = 64 << 10;
  private static final int MAX_RESOURCE_COUNT = 4096;
  private static final String EXIF_PREAMBLE = "Exif\0\0";
  private static final String XMP_PREAMBLE = "http://ns.adobe.com/xap/1.0/\0";
  private static final String PHOTOSHOP_PREAMBLE = "Photoshop 3.0\0";
  private static final String IPTC_MARKER = "\34";

  private final Metadata metadata;
  private long remainingTextBytes = MediaMetadata.MAX_BLOCK_BYTES;

  MetadataBlocks(Metadata metadata) {
    this.metadata = metadata;
  }

  Metadata getMetadata() {
    return metadata;
  }

  boolean isFull() {
    return metadata.getDirectoryCount() >= MAX_DIRECTORY_COUNT;
  }

  /** Adds the dates, the orientation and the maker in a TIFF file or an EXIF block. */
  void addExif(MediaSource block) throws IOException {
    if (isFull()) {
      return;
    }
    MediaSource tiff =
        block.startsWith(EXIF_PREAMBLE) ? block.slice(EXIF_PREAMBLE.length()) : block;
    try {
      new TiffReader().processTiff(new SeekingReader(tiff), new TagSelector(), 0);
    } catch (TiffProcessingException | IOException e) {
      block.rethrowReadFailure(); // After mere damage, the other blocks still count.
    }
  }

  void addXmp(MediaSource block) throws IOException {
    if (tryReserveText(block.getSize())) {
      new XmpReader().extract(block.readBytes(0, (int) block.getSize()), metadata);
    }
  }

  void addIptc(MediaSource block) throws IOException {
    int length = (int) Math.min(block.getSize(), MAX_IPTC_BYTES);
    if (block.startsWith(IPTC_MARKER) && tryReserveText(length)) {
      new IptcReader()
          .extract(new SequentialByteArrayReader(block.readBytes(0, length)), metadata, length);
    }
  }

  /** Each resource has a signature, a 16-bit type, a padded name, a length and padded data. */
  void addPhotoshopResources(MediaSource block) throws IOException {
    long position = 0;
    for (int count = 0; count < MAX_RESOURCE_COUNT && position < block.getSize(); count++) {
      long start = position + 6 + ((block.readByte(position + 6) + 2) & ~1) + Integer.BYTES;
      if (start > block.getSize()) {
        return;
      }
      long length = block.readUnsignedInt(start - Integer.BYTES);
      MediaSource data = block.slice(start, start + length);
      switch ((int) block.readUnsignedInt(position + 2) & 0xffff) {
        case PhotoshopDirectory.TAG_IPTC -> addIptc(data);
        case PhotoshopDirectory.TAG_EXIF_DATA_1, PhotoshopDirectory.TAG_EXIF_DATA_3 ->
            addExif(data);
        case PhotoshopDirectory.TAG_XMP_DATA -> addXmp(data);
        default -> {}
      }
      position = start + length + length % 2;
    }
  }

  void addJpeg(MediaSource jpeg) throws IOException {
    JpegSegmentData segments;
    try {
      segments = MediaMetadata.readJpegSegments(jpeg, JpegSegmentType.APP1, JpegSegmentType.APPD);
    } catch (JpegProcessingException e) {
      return;
    }
    for (byte[] bytes : segments.getSegments(JpegSegmentType.APP1)) {
      MediaSource segment = MediaSource.of(bytes);
      if (segment.startsWith(EXIF_PREAMBLE)) {
        addExif(segment);
      } else if (segment.startsWith(XMP_PREAMBLE)) {
        addXmp(segment.slice(XMP_PREAMBLE.length()));
      }
    }
    for (byte[] bytes : segments.getSegments(JpegSegmentType.APPD)) {
      MediaSource segment = MediaSource.of(bytes);
      if (segment.startsWith(PHOTOSHOP_PREAMBLE)) {
        addPhotoshopResources(segment.slice(PHOTOSHOP_PREAMBLE.length()));
      } else {
        addIptc(segment);
      }
    }
  }

  private boolean tryReserveText(long byteCount) {
    if (isFull() || byteCount > remainingTextBytes) {
      return false;
    }
    remainingTextBytes -= byteCount;
    return true;
  }

  /** Skips every tag that no caller reads. */
  private final class TagSelector extends ExifTiffHandler {
    TagSelector() {
      super(metadata, null, 0);
    }

    @Override
    public boolean tryEnterSubIfd(int tag) {
      return !isFull() && super.tryEnterSubIfd(tag);
    }

    @Override
    public boolean hasFollowerIfd() {
      return !isFull() && super.hasFollowerIfd();
    }

    @Override
    public boolean customProcessTag(
        int offset,
        Set<Integer> visitedOffsets,
        int headerOffset,
        RandomAccessReader reader,
        int tag,
        int byteCount)
        throws IOException {
      MediaSource value =
          ((SeekingReader) reader).getSource().slice(offset, (long) offset + byteCount);
      switch (tag) {
        case ExifDirectoryBase.TAG_DATETIME,
            ExifDirectoryBase.TAG_DATETIME_ORIGINAL,
            ExifDirectoryBase.TAG_DATETIME_DIGITIZED,
            ExifDirectoryBase.TAG_ORIENTATION,
            ExifDirectoryBase.TAG_IMAGE_WIDTH,
            ExifDirectoryBase.TAG_IMAGE_HEIGHT,
            ExifDirectoryBase.TAG_PHOTOMETRIC_INTERPRETATION,
            ExifDirectoryBase.TAG_MAKE -> {
          return byteCount > MAX_TAG_BYTES;
        }
        case ExifDirectoryBase.TAG_APPLICATION_NOTES ->
            addXmp(value.readByte(byteCount - 1L) == 0 ? value.slice(0, byteCount - 1L) : value);
        case ExifDirectoryBase.TAG_IPTC_NAA -> addIptc(value);
        case ExifDirectoryBase.TAG_PHOTOSHOP_SETTINGS -> addPhotoshopResources(value);
        case PanasonicRawIFD0Directory.TagJpgFromRaw -> addJpeg(value);
        default -> {}
      }
      return true;
    }
  }
}
