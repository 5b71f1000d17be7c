package hometree.content;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.scan.status.ScanProgress;
import java.util.List;

/**
 * The state of a device's volumes that no record holds.
 *
 * @param absentVolumes the volumes that the device hosts but cannot read now
 */
public record VolumeReport(List<Id> absentVolumes, List<ScanProgress> runningScans) {
  public static final VolumeReport EMPTY = new VolumeReport(List.of(), List.of());

  public static VolumeReport decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new VolumeReport(
        reader.readList(ByteReader::readId),
        reader.readList(
            item -> new ScanProgress(item.readId(), item.readVarint(), item.readVarint())));
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeList(absentVolumes, ByteWriter::writeId)
        .writeList(
            runningScans,
            (writer, scan) ->
                writer
                    .writeId(scan.volume())
                    .writeVarint(scan.scannedEntryCount())
                    .writeVarint(scan.knownEntryCount()))
        .toByteArray();
  }
}
