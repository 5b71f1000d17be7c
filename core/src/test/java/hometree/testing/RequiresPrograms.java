package hometree.testing;

import java.io.File;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.commons.support.AnnotationSupport;

/** Skips a test or class unless the named programs are on the search path. */
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD})
@ExtendWith(RequiresPrograms.Condition.class)
public @interface RequiresPrograms {
  String[] value();

  /** Names the missing programs as the reason. */
  final class Condition implements ExecutionCondition {
    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
      List<String> missingPrograms =
          AnnotationSupport.findAnnotation(context.getElement(), RequiresPrograms.class).stream()
              .flatMap(annotation -> Arrays.stream(annotation.value()))
              .filter(program -> !isInstalled(program))
              .toList();
      return missingPrograms.isEmpty()
          ? ConditionEvaluationResult.enabled("all programs are installed")
          : ConditionEvaluationResult.disabled("needs " + String.join(" ", missingPrograms));
    }

    private static boolean isInstalled(String program) {
      return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
          .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
    }
  }
}
