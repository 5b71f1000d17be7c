package hometree.relay;

import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.util.List;
import org.bouncycastle.jce.provider.BouncyCastleProvider;

/**
 * Gives TLS Bouncy Castle's Ed25519 and X25519, and leaves every other algorithm to the JDK. See
 * {@code journal/relay.md}. A device does not use it, because loading it would delay the start.
 */
public final class FastCurveProvider extends Provider {
  private static final long serialVersionUID = 1;

  private FastCurveProvider() {
    super("FastCurves", "1", "Ed25519 and X25519 of Bouncy Castle");
    Provider source = new BouncyCastleProvider();
    addService(source.getService("Signature", "Ed25519"));
    addService(source.getService("KeyAgreement", "XDH"));
    addService(source.getService("KeyPairGenerator", "XDH"));
  }

  /** Makes this process prefer the provider. */
  public static void install() {
    Security.insertProviderAt(new FastCurveProvider(), 1);
  }

  private void addService(Service source) {
    putService(
        new Service(
            this, source.getType(), source.getAlgorithm(), source.getClassName(), List.of(), null) {
          @Override
          public Object newInstance(Object parameter) throws NoSuchAlgorithmException {
            return source.newInstance(parameter);
          }
        });
  }
}
