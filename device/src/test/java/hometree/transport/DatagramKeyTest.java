package hometree.transport;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.transport.tls.DatagramKey;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DatagramKeyTest {
  @Test
  void decryptsOnlyIntactDatagramsOfItsOwnLink() {
    Random random = new Random(1);
    DatagramKey key = new DatagramKey(new byte[] {1});
    for (int length = 0; length < 200; length++) {
      byte[] plaintext = new byte[length];
      random.nextBytes(plaintext);
      byte[] datagram = key.encrypt(plaintext);
      assertThat(new DatagramKey(new byte[] {1}).decrypt(datagram)).isEqualTo(plaintext);
      assertThat(new DatagramKey(new byte[] {2}).decrypt(datagram)).isNull();
      assertThat(key.decrypt(Arrays.copyOf(datagram, random.nextInt(datagram.length)))).isNull();
      datagram[random.nextInt(datagram.length)] ^= (byte) random.nextInt(1, 256);
      assertThat(key.decrypt(datagram)).isNull();
    }
  }
}
