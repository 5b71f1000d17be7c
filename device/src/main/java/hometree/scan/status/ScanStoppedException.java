package hometree.scan.status;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** A volume must not be scanned now. Its passes are abandoned and its records stay as they are. */
public final class ScanStoppedException extends HometreeException {
  private static final long serialVersionUID = 1;

  private final VolumeStatus.State state;

  public ScanStoppedException(VolumeStatus.State state, String message) {
    super(ErrorCode.OWNER_UNREACHABLE, message);
    this.state = state;
  }

  /** The volume is unavailable because reading its root or its ignore file threw {@code cause}. */
  public ScanStoppedException(String message, IOException cause) {
    super(ErrorCode.OWNER_UNREACHABLE, message, cause);
    this.state = VolumeStatus.State.UNAVAILABLE;
  }

  public static ScanStoppedException ofUnavailable(String message) {
    return new ScanStoppedException(VolumeStatus.State.UNAVAILABLE, message);
  }

  /** Returns the cause of {@code failure} without the path, which the caller names. */
  public static String describeFailure(IOException failure) {
    return switch (failure) {
      case AccessDeniedException _ -> "permission denied";
      case NoSuchFileException _ -> "no such file or directory";
      case FileSystemException known when known.getReason() != null -> known.getReason();
      default -> String.valueOf(failure.getMessage());
    };
  }

  public VolumeStatus.State getState() {
    return state;
  }
}
