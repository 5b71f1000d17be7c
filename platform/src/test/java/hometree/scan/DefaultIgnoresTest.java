package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Revision;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.IgnoreReason;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.IgnoredEntries;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DefaultIgnoresTest extends ScanTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"", "backups/old laptop/"})
  void applicationStateOfAHomeIsLeftOut(String home) throws IOException {
    String[] secrets =
        Stream.of(
                ".zsh_history",
                ".unknown-wallet/seed",
                ".config/gh/hosts.yml",
                ".var/app/browser/logins",
                "snap/firefox/logins",
                "Library/Unknown/chat",
                "AppData/Roaming/Signal/db",
                "code/app/.env.local",
                "code/app/.dev.vars",
                "code/app/.unknown-tool/token",
                "Documents/old/.ssh.bak/work",
                "Desktop/Old Firefox Data/a.default/key4.db",
                "Desktop/Old Firefox Data/a.default/cookies.sqlite",
                "Desktop/Old Firefox Data/a.default/sessionstore",
                "code/app/.git/config")
            .map(path -> home + path)
            .toArray(String[]::new);
    String[] documents =
        Stream.of("Documents/Library/book.epub", "Pictures/snap/a.jpg", "code/app/.gitignore")
            .map(path -> home + path)
            .toArray(String[]::new);
    for (String secret : secrets) {
      writeFile(secret, "secret");
    }
    VolumeStatus status = attachFiles(documents);

    assertThat(laptop.listEntries()).containsKeys(documents).doesNotContainKeys(secrets);
    assertThat(status.ignored())
        .extracting(IgnoredEntries::reason)
        .containsExactly(IgnoreReason.APPLICATION_STATE);
    assertThat(status.countIgnored()).isEqualTo(secrets.length);
  }

  @Test
  void exportsOfBrowsersAndPasswordManagersAreLeftOut() throws IOException {
    for (String name :
        List.of(
            "Chrome Passwords.csv",
            "Chrome Passwords (1).csv",
            "Microsoft Edge Passwords.csv",
            "Passwords.csv",
            "Chrome-Passwörter.csv",
            "Chrome-Passwo\u0308rter 2.csv",
            "Mots de passe Chrome.csv",
            "Пароли Chrome.csv",
            "Chrome パスワード.csv",
            "logins.csv",
            "logins(2).csv",
            "bitwarden_export_20260101120000.json",
            "lastpass_export.csv",
            "1PasswordExport-20260101.1pux",
            "dashlane-credentials-export.zip",
            "Proton Pass_export_2026-01-01.zip",
            "Family.keyx",
            "admin_accessKeys.csv",
            "github-recovery-codes.txt")) {
      writeFile(name, "secret");
    }
    String[] documents = {
      "Family.kdbx", "budget.csv", "export.json", "Choosing a password.pdf", "loginstats.csv"
    };
    attachFiles(documents);

    assertThat(laptop.listEntries()).containsOnlyKeys(documents);
  }

  @Test
  void partOfTheApplicationStateCanBeIncluded() throws IOException {
    writeFile(".hometreeignore", "!/Library/\n!/Library/Mobile Documents/");
    attachFiles(".zshrc", "Library/Preferences/a.plist", "Library/Mobile Documents/letter");

    assertThat(laptop.listEntries())
        .containsOnlyKeys("Library", "Library/Mobile Documents", "Library/Mobile Documents/letter");
  }

  @Test
  void partialBackupsAndSnapshotsAreLeftOut() throws IOException {
    String[] paths = {
      "a/Users/ann/.unknown/token",
      "b/Library/Messages/chat.db",
      "b/Library/Unknown/token",
      "b/etc/shadow",
      "b/root/.my.cnf",
      "b/mac/Library/Mail/V10/a.emlx",
      "b/phone/WhatsApp/Databases/msgstore.db.crypt14",
      "c/.btrfs-snap/x",
      "b/server/etc/fstab",
      "b/server/var/lib/dpkg/status",
      "b/server/var/lib/unknown/token",
      "b/server/etc/unknown/credentials",
      "b/portable/Local State",
      "b/portable/Local Storage/token",
      "b/portable/sql/messages",
      "b/project/.git/modules/library/config",
      "b/keys/id_ed25519_work",
      "b/keys/device.key.bak",
      "b/etc/ssh/ssh_host_rsa_key",
      "c/.snapshots/1/x",
      "c/#snapshot/x",
      "c/@Recently-Snapshot/x",
      "c/.zfs/snapshot/x",
      "c/.stversions/x",
      "target/object"
    };
    writeFile("target/CACHEDIR.TAG", "Signature: 8a477f597d28d172789f06886806bc55\n");
    attachFiles(paths);

    assertThat(laptop.listEntries()).containsKeys("a", "b", "c").doesNotContainKeys(paths);
  }

  @Test
  void directoryThatOnlyResemblesApplicationStateIsIndexed() throws IOException {
    String[] paths = {
      "Downloads/prefs.js",
      "Recipes/Cookies/a",
      "Music/etc/a",
      "share/.gitignore",
      "WhatsApp/Media/a.jpg"
    };
    attachFiles(paths);

    assertThat(laptop.listEntries()).containsKeys(paths);
  }

  @Test
  void clutterBelowAHomeIsIncludedWithoutCredentials() throws IOException {
    attachFiles(".profile", "a/.thumbnails/b", "a/.unknown/token");
    laptop.volumes.updateOptions("disk", _ -> new IgnoreOptions(true, false));
    laptop.rescan();

    assertThat(laptop.listEntries()).containsOnlyKeys("a", "a/.thumbnails", "a/.thumbnails/b");
  }

  @Test
  void defaultsApplyWhenTheRootIsInsideTheirPattern() throws IOException {
    writeFile(".local/share/keyrings/login", "secret");
    writeFile(".local/share/icons/keyrings/icon", "public");
    laptop.addVolume(disk.resolve(".local/share"), "data", false);

    assertThat(laptop.listEntries())
        .containsOnlyKeys("icons", "icons/keyrings", "icons/keyrings/icon");
  }

  @Test
  void clutterAndCredentialsAreSeparateDurableChoices() throws IOException {
    VolumeStatus status = attachFiles(".ssh/key", "@eaDir/thumbnail", "state-laptop/key");
    assertThat(laptop.listEntries()).isEmpty();
    assertThat(status.ignoreRules()).contains(".ssh");
    assertThat(status.listIgnoredPaths()).containsExactly(".ssh", "@eaDir", "state-laptop");

    for (boolean includesClutter : List.of(true, false)) {
      for (boolean includesCredentials : List.of(true, false)) {
        laptop.volumes.updateOptions(
            "disk", _ -> new IgnoreOptions(includesClutter, includesCredentials));
        laptop.close();
        laptop.start();

        assertThat(laptop.rescan().listIgnoredPaths()).contains("state-laptop");
        assertThat(laptop.findEntry("@eaDir/thumbnail") != null).isEqualTo(includesClutter);
        assertThat(laptop.findEntry(".ssh/key") != null).isEqualTo(includesCredentials);
      }
    }
  }

  @Test
  void noOptionOrPatternIncludesAStateDirectory() throws IOException {
    writeFile(".hometreeignore", "!*");
    writeFile("whole/format", "hometree state 1\n");
    writeFile("whole/store/table", "");
    writeFile("partial/device.key", "");
    writeFile("partial/api-token", "");
    for (String name : List.of("api.json", "api.json.~1~", "api (copy).json")) {
      writeFile("script/" + name, "{\"url\":\"http://127.0.0.1:1\",\"token\":\"secret\"}");
    }
    writeFile("project/api.json", "{}");
    writeFile("project/format", "#!/bin/sh");
    laptop.volumes.addVolume(disk, "disk", false, false);
    laptop.rescan();

    assertThat(laptop.listEntries())
        .containsOnlyKeys(
            ".hometreeignore",
            "whole",
            "partial",
            "script",
            "project",
            "project/api.json",
            "project/format");
  }

  @Test
  void entriesLeaveOnceTheirDirectoryTurnsOutToBeAHome() throws IOException {
    laptop.faults.isWatched = true;
    attachFiles("backup/snap/token");
    assertThat(laptop.findEntry("backup/snap/token")).isNotNull();
    writeFile("backup/.profile", "");

    waitUntil("the entry leaves", () -> laptop.findEntry("backup/snap") == null);
  }

  @Test
  void publishedFileIsRefusedBeforeTheScanRemovesIt() throws IOException {
    writeFile(".ssh/key", "secret");
    writeFile("slow/file", "text");
    laptop.volumes.addVolume(disk, "disk", false, false);
    laptop.rescan();
    Revision key = laptop.findEntry(".ssh/key");
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    laptop.faults.beforeListing = _ -> resumption.join();
    try {
      laptop.volumes.updateOptions("disk", _ -> new IgnoreOptions(false, false));
      assertFailure(ErrorCode.NOT_FOUND, () -> laptop.open(key));
      assertThat(laptop.readText("slow/file")).isEqualTo("text");
    } finally {
      resumption.complete(true);
    }
    laptop.rescan();

    assertThat(laptop.listEntries()).containsOnlyKeys("slow", "slow/file");
  }
}
