package hometree.content.pin;

import hometree.content.MeteredLink;
import hometree.model.Id;
import hometree.scan.read.LocalFiles;

/** Decides which pinned files must wait, because they would cross a metered link. */
public record PinHold(MeteredLink meteredLink, LocalFiles localFiles) {
  boolean isHeld(Id sourceVolume) {
    return meteredLink.isMetered() && !localFiles.isAvailableOrBlocked(sourceVolume);
  }
}
