package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.content.cache.ChunkRun.CHUNK_BYTES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.cache.ChunkRun;
import hometree.model.Id;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ThumbnailSourceTest {
  private final byte[] file = createBytes(1, 20 * CHUNK_BYTES + 1);

  private final ChunkReader reader =
      new ChunkReader() {
        @Override
        public ChunkRun read(long position, long end) {
          return ChunkRun.of(
              Id.NONE,
              position,
              Arrays.copyOfRange(file, (int) position, (int) Math.min(end, file.length)));
        }

        @Override
        public int getPermissions() {
          return 0;
        }

        @Override
        public void close() {}
      };

  @Test
  void trailerRevealsAWriteToExactlyTheChunksThatWereRead() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 500; iteration++) {
      ThumbnailSource source = new ThumbnailSource();
      BitSet readChunks = new BitSet();
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        int start = random.nextInt(21);
        int end = start + random.nextInt(1, 5);
        source.recordReads(reader).read((long) start * CHUNK_BYTES, (long) end * CHUNK_BYTES);
        readChunks.set(start, end);
      }
      byte[] jpeg = createBytes(iteration, random.nextInt(100));
      byte[] stored = source.appendTo(jpeg);
      int position = Math.min(random.nextInt(21 * CHUNK_BYTES), file.length - 1);
      file[position]++;

      assertThat(ThumbnailSource.removeTrailer(stored)).isEqualTo(jpeg);
      assertThat(ThumbnailSource.parseTrailer(ThumbnailSource.markUnconfirmed(stored))).isNull();
      assertThat(requireNonNull(ThumbnailSource.parseTrailer(stored)).isUnchangedIn(reader))
          .isEqualTo(!readChunks.get(position / CHUNK_BYTES));
    }
  }
}
