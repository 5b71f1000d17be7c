package hometree.replica;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;

/** The failure of a change after {@link Replica#getReopenRequest} has completed. */
final class UnusableIndexException extends HometreeException {
  private static final long serialVersionUID = 1;

  UnusableIndexException() {
    super(
        ErrorCode.DAMAGED_DATA,
        "the index and the store are damaged and are being repaired: check afterwards whether this change was saved, and check this device's disk");
  }
}
