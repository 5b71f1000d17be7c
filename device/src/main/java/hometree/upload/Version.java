package hometree.upload;

import hometree.scan.disk.VolumePath;

/**
 * A file that was replaced or deleted.
 *
 * @param id names the change, and is shared by the files of a deleted directory
 * @param path where the file was
 */
public record Version(
    String id, VolumePath path, long size, long modifiedMillis, long replacedMillis) {}
