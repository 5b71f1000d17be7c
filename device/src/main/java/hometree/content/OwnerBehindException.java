package hometree.content;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;

/** The refusal of an owner that lacks a revision which the reader lists, as after a restore. */
public final class OwnerBehindException extends HometreeException {
  private static final long serialVersionUID = 1;

  public OwnerBehindException(String message) {
    super(ErrorCode.OWNER_UNREACHABLE, message);
  }
}
