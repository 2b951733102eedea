package org.crosscut.webtest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.javascript.jscomp.AbstractCommandLineRunner;
import com.google.javascript.jscomp.BlackHoleErrorManager;
import com.google.javascript.jscomp.CheckLevel;
import com.google.javascript.jscomp.Compiler;
import com.google.javascript.jscomp.CompilerOptions;
import com.google.javascript.jscomp.DiagnosticGroups;
import com.google.javascript.jscomp.JSError;
import com.google.javascript.jscomp.SourceFile;
import com.google.javascript.jscomp.WarningLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.junit.jupiter.api.Test;

/** Lints the console with the Closure Compiler, which needs no Node.js. Nothing is emitted. */
class ScriptLintTest {
  private static final Path CONSOLE =
      Path.of("../site/src/main/resources/org/crosscut/site/http/console");

  @Test
  void theConsoleIsClean() throws IOException {
    List<SourceFile> modules = new ArrayList<>();
    for (Path file : Disk.list(CONSOLE)) {
      if (file.toString().endsWith(".js")) {
        modules.add(SourceFile.fromCode(file.getFileName().toString(), Files.readString(file)));
      }
    }
    assertTrue(modules.size() > 10);
    assertEquals(List.of(), findings(modules));
  }

  @Test
  void plantedMistakesAreFound() throws IOException {
    SourceFile library = SourceFile.fromCode("library.js", "export function one(x) { return x; }");
    for (String mistake :
        List.of(
            "import { two } from './library.js'; two();",
            "export function f() { return undeclared; }",
            "export function f() { const unused = 1; }",
            "import { one } from './library.js'; one(1, 2);")) {
      assertNotEquals(
          List.of(), findings(List.of(library, SourceFile.fromCode("wrong.js", mistake))), mistake);
    }
  }

  private static List<String> findings(List<SourceFile> modules) throws IOException {
    CompilerOptions options = new CompilerOptions();
    options.setLanguage(CompilerOptions.LanguageMode.ECMASCRIPT_NEXT);
    options.setChecksOnly(true);
    WarningLevel.VERBOSE.setOptionsForWarningLevel(options);
    options.setWarningLevel(DiagnosticGroups.UNUSED_LOCAL_VARIABLE, CheckLevel.ERROR);
    // The fields of replies are declared in the OpenAPI description, not in the scripts.
    options.setWarningLevel(DiagnosticGroups.MISSING_PROPERTIES, CheckLevel.OFF);
    Compiler compiler = new Compiler(new BlackHoleErrorManager());
    compiler.compile(
        AbstractCommandLineRunner.getBuiltinExterns(CompilerOptions.Environment.BROWSER),
        modules,
        options);
    return Stream.concat(compiler.getErrors().stream(), compiler.getWarnings().stream())
        .map(JSError::toString)
        .toList();
  }
}
