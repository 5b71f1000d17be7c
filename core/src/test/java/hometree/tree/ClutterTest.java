package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.clutter.ClutterPattern;
import hometree.tree.report.Duplicates;
import hometree.tree.rule.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class ClutterTest extends TreeFixture {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          true,  app/node_modules/left-pad/logo.png,
          true,  app/build/logo.png,                        app/package.json
          true,  app/Build/res/logo.png,                    app/build.gradle.kts
          true,  tool/target/doc/logo.png,                  tool/Cargo.toml
          true,  tool/obj/Debug/files.txt,                  tool/Tool.csproj
          true,  game/Library/cache/a.png,                  game/ProjectSettings/a.asset
          true,  thesis/env/share/a.txt,                    thesis/env/pyvenv.cfg
          true,  anything/deep/a.png,                       anything/CACHEDIR.TAG
          true,  app/.git/description.txt,
          true,  old/Library/Caches/a.png,
          true,  Photos Library.photoslibrary/resources/derivatives/0/a.jpeg,
          true,  Lightroom/Catalog Smart Previews.lrdata/a.dng,
          true,  Letter.pages/preview-web.jpg,
          true,  Trip/._IMG_1.JPG,
          true,  Trip/.trashed-1700000000-IMG_1.jpg,
          true,  $Recycle.Bin/S-1-5-21/$R1.jpg,
          true,  Letters/~$letter.docx,
          true,  tool/any-name/icon.png,                    tool/any-name/meson-private/build.dat
          true,  Recipe_files/banner.jpg,                   Recipe_files/app.js.download
          true,  immich/thumbs/ab/a.jpg,                    immich/encoded-video/a.mp4
          true,  Phone/Android/data/com.maps/cache/a.jpg,
          true,  A.photoslibrary/scopes/cloudsharing/resources/a.jpg,
          true,  Letter.docx.sb-1a2b-XYZ/Letter.docx,
          true,  tool/requirements.txt,                     tool/main.py
          false, Kitchen/requirements.txt,                  Kitchen/plan.dwg
          false, tax_files/receipt.jpg,                     tax.html
          false, Shed/build/roof.jpg,                       Shed/plans.dwg
          false, app/docs/build/roof.jpg,                   app/package.json
          false, Library/Books/novel.epub,
          false, Archery/target/score.jpg,
          false, Wedding/vendor/quote.pdf,
          false, Geocaching/cache/find.jpg,
          false, House/Windows/quote.pdf,
          false, ...and more/a.jpg,
          false, app/README.md,                             app/package.json
          false, a.jpg,                                     CACHEDIR.TAG
          false, Photos Library.photoslibrary/originals/0/a.heic,
          """)
  void classifiesByNamesAncestorsAndMarkers(boolean isClutter, String path, String marker) {
    createPath(path);
    assertThat(searchPaths("kind:photo,document clutter:include")).containsExactly(path);
    if (marker != null) {
      createPath(marker);
    }
    assertThat(searchPaths("kind:photo,document")).hasSize(isClutter ? 0 : 1);
    assertThat(searchPaths("kind:photo,document clutter:only")).hasSize(isClutter ? 1 : 0);
    assertThat(tree.getView().find(MEDIA + "/" + path)).isNotNull();
  }

  @Test
  void folderFollowsMarkersMovesAndPatterns() {
    editor.putFolder("/Photos", "kind:photo", List.of());
    createPath("site/dist/a.jpg");
    createPath("site/renders/b.jpg");
    Id marker = createPath("site/package.json");
    assertThat(listNames("/Photos")).containsExactly("b.jpg");
    assertThat(tree.getView().summarizeFolder("/Photos").clutterCount()).isEqualTo(1);

    editor.setClutterPattern(ClutterPattern.parse("Site\\Renders"), true);
    assertThat(listNames("/Photos")).isEmpty();
    editor.setClutterPattern(ClutterPattern.parse("!" + MEDIA), true);
    assertThat(listNames("/Photos")).containsExactly("a.jpg", "b.jpg");
    editor.setClutterPattern(ClutterPattern.parse("!" + MEDIA), false);
    assertThat(listNames("/Photos")).isEmpty();

    deleteEntry(marker);
    assertThat(listNames("/Photos")).containsExactly("a.jpg");
    Id directory = tree.getView().resolve(MEDIA + "/site/dist").recordId();
    put(RecordKey.ofEntity(directory), createBody(RecordType.DIRECTORY, volume, "node_modules"));
    assertThat(listNames("/Photos")).isEmpty();
    editor.setClutterPattern(ClutterPattern.parse("**/node_modules/**"), false);
    assertThat(listNames("/Photos")).containsExactly("a.jpg");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          0, logo
          0, modified:1970
          0, kind:photo under:/Devices/nas/media/app
          0, kind:photo path:app
          0, kind:photo OR tag:other
          0, ext:png clutter:exclude
          1, ext:png
          1, name:logo.png
          1, size:>=0
          1, kind:photo path:node_modules
          1, kind:photo under:/Devices/nas/media/app/node_modules
          1, kind:photo tag:icons
          """)
  void ruleCanAskForClutter(int expectedCount, String rule) {
    Id file = createPath("app/node_modules/logo.png");
    editor.applyEdits(List.of(createTagEdit(file, List.of("icons"), List.of())));
    assertThat(searchPaths(rule)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/Devices/nas", "/Devices/nas/media/app", "nas/media/app", "media/app"})
  void patternThatNamesAVolumeFollowsItsPath(String pattern) {
    createPath("app/logo.png");
    editor.setClutterPattern(ClutterPattern.parse(pattern), true);
    assertThat(tree.getView().getClutter().getRows()).isNotEmpty();

    put(RecordKey.ofEntity(volume), BodyCodec.encodeVolume(new Volume("films", NAS, false)));
    addMember(NAS, "server");
    assertThat(tree.getView().getClutter().getRows()).isEmpty();

    put(RecordKey.ofEntity(volume), BodyCodec.encodeVolume(new Volume("media", NAS, false)));
    addMember(NAS, "nas");
    assertThat(tree.getView().getClutter().getRows()).isNotEmpty();
  }

  /** A classification of all rows, which takes a phone seconds, would yield a new set. */
  @Test
  void renamedDeviceKeepsTheClassificationIfNoPatternNamesIt() {
    createPath("app/node_modules/logo.png");
    RoaringBitmap clutter = tree.getView().getClutter().getRows();

    addMember(NAS, "nas-old");

    assertThat(tree.getView().getClutter().getRows().getContainerPointer().getContainer())
        .isSameAs(clutter.getContainerPointer().getContainer());
  }

  @Test
  void copyInClutterNeverRepresentsOrHidesTheOriginal() {
    Id modules = create(createBody(RecordType.DIRECTORY, volume, "node_modules"));
    setField(createComparedFile(modules, "a.jpg", "photo"), "rating", "5");
    createComparedFile(volume, "z.jpg", "photo");
    createComparedFile(modules, "b.jpg", "icon");
    createComparedFile(modules, "c.jpg", "icon");
    assertThat(searchPaths("kind:photo")).containsExactly("z.jpg");
    assertThat(Duplicates.findGroups(tree.getView(), Rule.parse("kind:photo"), 9).groups())
        .hasSize(1);
    assertThat(Duplicates.findGroups(tree.getView(), null, 9).groups()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "!",
        "/home/anna/x",
        "~/x",
        "C:\\Temp",
        "a/**/b",
        "a\nb",
        "build/ beside x",
        "a beside:"
      })
  void refusesPatternThatCannotMatchAsIntended(String text) {
    assertRefused(ErrorCode.INVALID_REQUEST, "expected", () -> ClutterPattern.parse(text));
  }
}
