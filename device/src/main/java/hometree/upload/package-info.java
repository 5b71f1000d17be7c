/**
 * Puts files into managed volumes, from any device.
 *
 * <p>{@link hometree.upload.UploadService} takes each {@link hometree.upload.Operation} to the
 * volume's host. The host changes the disk through {@code hometree.managed}, has its scanner record
 * the change, records the SHA-256, and only then replies.
 */
@NullMarked
package hometree.upload;

import org.jspecify.annotations.NullMarked;
