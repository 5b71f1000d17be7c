package hometree.platform;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The service that starts the device at login. */
public interface UserService {
  /** Returns the file that defines the service, whether or not it exists. */
  Path getDefinitionFile();

  /** Defines the service as {@code program}, run with {@code arguments} and {@code variables}. */
  void writeDefinition(String program, List<String> arguments, Map<String, String> variables)
      throws IOException;

  /** Enables the service and restarts it. Returns as soon as its process exists. */
  void startService() throws InterruptedException;

  /** Throws a {@link hometree.model.HometreeException} if the service's process has exited. */
  void requireRunning() throws InterruptedException;

  /** Stops the service and deletes its definition. */
  void removeService() throws IOException, InterruptedException;
}
