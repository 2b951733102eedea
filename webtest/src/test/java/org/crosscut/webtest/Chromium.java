package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Download;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import com.microsoft.playwright.options.AriaRole;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.client.http.ClusterFile;

/**
 * One tab of the Chromium on PATH. Closing it fails if a script did, or a request left the node.
 */
final class Chromium implements AutoCloseable {
  private static final List<String> NAMES =
      List.of("chromium", "chromium-browser", "google-chrome");

  private final Playwright playwright;
  private final Page page;
  private final String origin;
  private final List<String> problems = new ArrayList<>();

  /** Skips the calling test if there is no browser. None is ever downloaded. */
  Chromium(ClusterFile.Site site) {
    this(site, 0);
  }

  Chromium(ClusterFile.Site site, int node) {
    Optional<Path> program = find();
    assumeTrue(
        program.isPresent(), "the console is not tested, as none of " + NAMES + " is on PATH");
    origin = site.nodes().get(node).url() + "/";
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    page =
        playwright
            .chromium()
            .launch(
                new BrowserType.LaunchOptions()
                    .setExecutablePath(program.orElseThrow())
                    .setArgs(List.of("--disable-gpu", "--disable-quic", "--no-proxy-server")))
            .newPage(
                new Browser.NewPageOptions().setIgnoreHTTPSErrors(true).setViewportSize(1280, 800));
    page.setDefaultTimeout(Consortium.PATIENCE.toMillis());
    PlaywrightAssertions.setDefaultAssertionTimeout(Consortium.PATIENCE.toMillis());
    watchForProblems();
  }

  private static Optional<Path> find() {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .flatMap(folder -> NAMES.stream().map(name -> Path.of(folder, name)))
        .filter(Files::isExecutable)
        .findFirst();
  }

  private void watchForProblems() {
    page.onPageError(problems::add);
    page.onConsoleMessage(message -> {
      // The browser logs each reply that is not a success, and tests provoke many.
      if (message.type().equals("error") && !message.text().startsWith("Failed to load resource")) {
        problems.add(message.text());
      }
    });
    page.onRequest(request -> {
      if (!request.url().replaceFirst("^blob:", "").startsWith(origin)) {
        problems.add("asked for " + request.url());
      }
    });
  }

  Page page() {
    return page;
  }

  /** Goes to the console with this fragment, and waits for a page with this heading. */
  void open(String fragment, String heading) {
    page.navigate(origin + fragment);
    awaitHeading(heading);
  }

  void awaitHeading(String heading) {
    assertThat(page.locator("main:not([aria-busy]) h1")).hasText(heading);
  }

  Locator link(String name) {
    return page.getByRole(AriaRole.LINK, new Page.GetByRoleOptions().setName(name).setExact(true));
  }

  Locator button(String name) {
    return page.getByRole(
        AriaRole.BUTTON, new Page.GetByRoleOptions().setName(name).setExact(true));
  }

  Locator card(String title) {
    return page.getByRole(
        AriaRole.REGION, new Page.GetByRoleOptions().setName(title).setExact(true));
  }

  /** Presses the button, and returns the file that the browser saves. */
  String download(String button) {
    Download file = page.waitForDownload(() -> page.getByText(button).click());
    try {
      return Files.readString(file.path());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Locator notices() {
    return page.locator("#notices");
  }

  /** Leaves a picture in target/screenshots, for a person to look at. */
  void photograph(String name) {
    page.screenshot(
        new Page.ScreenshotOptions()
            .setFullPage(true)
            .setPath(Path.of("target/screenshots", name + ".png")));
  }

  @Override
  public void close() {
    playwright.close();
    assertEquals(List.of(), problems);
  }
}
