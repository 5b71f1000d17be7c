package hometree.transport.channel;

import hometree.transport.route.Route;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.SocketException;

/**
 * Presents a connection to a forwarding member as a socket, so that a second TLS session can run
 * inside it to the far end. Closing either closes both.
 */
public final class TunnelSocket extends MeteredSocket {
  private final Connection carrier;

  public TunnelSocket(Connection carrier, Route route) {
    this.carrier = carrier;
    setRoute(route);
  }

  @Override
  InputStream openRawInput() {
    return carrier.getInput();
  }

  @Override
  OutputStream openRawOutput() {
    return carrier.getOutput();
  }

  @Override
  public boolean isConnected() {
    return true;
  }

  @Override
  public boolean isClosed() {
    return carrier.isClosed();
  }

  @Override
  public InetAddress getInetAddress() {
    return carrier.getRemoteHost();
  }

  @Override
  public InetAddress getLocalAddress() {
    return carrier.getLocalHost();
  }

  @Override
  public int getSoTimeout() throws SocketException {
    return carrier.getSocket().getSoTimeout();
  }

  @Override
  public void setSoTimeout(int timeoutMillis) throws SocketException {
    carrier.getSocket().setSoTimeout(timeoutMillis);
  }

  @Override
  public int getSoLinger() {
    return -1;
  }

  @Override
  public void setTcpNoDelay(boolean isEnabled) {
    // The carrier has it.
  }

  @Override
  public void shutdownInput() {
    close();
  }

  @Override
  public void shutdownOutput() {
    close();
  }

  @Override
  public void close() {
    carrier.close();
    super.close();
  }
}
