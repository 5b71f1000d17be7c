package hometree.scan.status;

import hometree.model.Id;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The part of a {@link VolumeStatus} that is known without waiting for the volume's scanner. */
public record VolumeActivity(
    Id id, Path root, boolean portable, VolumeStatus.State state, @Nullable String message) {}
