package hometree.scan.ignore;

import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.IgnoreReason;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The patterns that leave out one class of entries. They apply to absolute paths, so also when a
 * volume's root is in the middle of one.
 */
public record DefaultPatterns(IgnoreReason reason, PatternList patterns) {
  /** The application state among the entries of a home directory, whatever the product. */
  public static final PatternList HOME_ENTRIES =
      PatternList.parse(
          """
          .*
          Library/
          snap/
          ntuser.*
          """);

  /** The application state in any directory: dot entries not known to be free of secrets. */
  private static final PatternList HIDDEN_ENTRIES =
      PatternList.parse(
          """
          .*
          !._*
          !..*
          !.*ignore
          !.editorconfig
          !.env.example
          !.gitattributes
          !.github/
          !.gitkeep
          !.gitmodules
          !.localized
          !.nomedia
          """);

  /** Credentials outside a home directory, or in a part of one that the user has included. */
  private static final String APPLICATION_STATE =
      """
      AppData/
      Application Data/
      Application Support/
      Local Settings/
      ProgramData/
      **/Android/data/
      **/WhatsApp*/Databases/
      **/WhatsApp*/Backups/
      **/Windows/System32/
      .ssh
      .gnupg
      .aws/
      .azure/
      .docker/
      .kube/
      .password-store/
      .mozilla/
      .thunderbird/
      .env
      .env.*
      !.env.example
      .envrc
      .netrc
      .npmrc
      .pgpass
      .pypirc
      .git-credentials
      **/.git/**/config
      .*_history
      id_rsa*
      id_dsa*
      id_ecdsa*
      id_ed25519*
      ssh_host_*_key
      **/etc/*shadow
      **/etc/*shadow-
      **/etc/ssl/private/
      **/etc/wireguard/
      **/etc/NetworkManager/system-connections/
      key[34].db
      logins.json
      Local State
      Login Data
      rclone.conf
      wallet.dat
      device.key*
      api-token*
      lan.p12
      **/.var/app/
      **/.local/share/keyrings/
      **/.config/*/
      **/Library/Keychains/
      **/Library/Mail/
      **/Library/Safari/
      **/Library/Cookies/
      **/Application Support/Google/Chrome/
      **/Application Support/Firefox/
      **/AppData/*/Google/Chrome/
      **/AppData/*/Microsoft/Edge/
      **/AppData/*/Microsoft/Credentials/
      **/AppData/*/Mozilla/
      """;

  /**
   * The names under which browsers, password managers and authenticators export their secrets, and
   * the recovery codes and cloud keys that web sites offer as downloads. Vaults such as {@code
   * *.kdbx} stay shared: a master password encrypts them, and people sync them on purpose.
   */
  private static final String CREDENTIAL_EXPORTS =
      combineNames(
              "*password* *passwörter* *kennwörter* *mots?de?passe* *contraseñas* *senhas* *wachtwoorden*"
                  + " *lösenord* *hasła* *пароли* *パスワード* *密码* *密碼* *비밀번호* logins logins[!a-z]*"
                  + " credentials credentials[!a-z]* *_credentials *accesskeys* rootkey",
              "csv")
          + combineNames(
              "*1password* bitwarden_* *lastpass* *dashlane* *keepass* *nordpass* *enpass* *roboform*"
                  + " proton?pass* protonpass* keeper?export* aegis-export* aegis-backup* otp_accounts*",
              "csv json xml zip")
          + combineNames(
              "*recovery?codes* *backup?codes* bitlocker?recovery?key* 1password?emergency?kit*",
              "txt pdf")
          + """
          Safari Export*.zip
          *.1pux
          *.1pif
          *.keyx
          hometree-recovery-key*
          recovery-key
          recovery-key.txt
          *.2fas
          """;

  private static final String CLUTTER =
      """
      .Trash/
      .Trashes/
      .Trash-*/
      **/.local/share/Trash/
      $RECYCLE.BIN/
      \\#recycle/
      @Recycle/
      .recycle/
      .trashed-*
      .cache/
      **/Library/Caches/
      __pycache__/
      @eaDir/
      .@__thumb/
      .thumbnails/
      Thumbs.db
      .DS_Store
      .Spotlight-V100/
      .fseventsd/
      .TemporaryItems/
      System Volume Information/
      lost+found/
      *.tmp
      *.part
      *.crdownload
      .*.swp
      ~$*
      .~lock.*#
      """;

  private static final String SNAPSHOTS =
      """
      .snapshots/
      .snapshot/
      \\#snapshot/
      @Recently-Snapshot/
      @sharesnap/
      .zfs/
      .stversions/
      .DocumentRevisions-V100/
      **/timeshift/snapshots*/
      **/timeshift-btrfs/snapshots*/
      """;

  private static final List<DefaultPatterns> ALL =
      List.of(
          new DefaultPatterns(IgnoreReason.SNAPSHOT, PatternList.parse(SNAPSHOTS)),
          new DefaultPatterns(IgnoreReason.CLUTTER, PatternList.parse(CLUTTER)),
          new DefaultPatterns(
              IgnoreReason.APPLICATION_STATE,
              PatternList.parse(APPLICATION_STATE + CREDENTIAL_EXPORTS)));

  /** Returns a line for each pair of {@code stems} and {@code extensions}, both space-separated. */
  private static String combineNames(String stems, String extensions) {
    return Stream.of(stems.split(" "))
        .flatMap(stem ->
            Stream.of(extensions.split(" ")).map(extension -> stem + "." + extension + "\n"))
        .collect(Collectors.joining());
  }

  /** Returns whether a dot entry is application state, and in no other class. */
  public static boolean isHiddenState(List<String> foldedNames, boolean isDirectory) {
    return HIDDEN_ENTRIES.ignoresPath(foldedNames, isDirectory)
        && ALL.stream().noneMatch(other -> other.patterns.ignoresPath(foldedNames, isDirectory));
  }

  public static List<DefaultPatterns> listEnabled(IgnoreOptions options) {
    return ALL.stream().filter(defaults -> options.ignoresClass(defaults.reason())).toList();
  }
}
