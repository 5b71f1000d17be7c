package hometree.content;

import hometree.model.Id;
import hometree.scan.ScanProgress;
import hometree.store.ByteReader;
import hometree.store.ByteWriter;
import java.util.List;

/**
 * The state of a device's volumes that no record holds.
 *
 * @param absentVolumes the volumes that the device hosts but cannot read now
 */
record VolumeReport(List<Id> absentVolumes, List<ScanProgress> runningScans) {
  static final VolumeReport EMPTY = new VolumeReport(List.of(), List.of());

  static VolumeReport decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new VolumeReport(
        reader.readList(ByteReader::readId),
        reader.readList(
            item -> new ScanProgress(item.readId(), item.readVarint(), item.readVarint())));
  }

  byte[] encode() {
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
