# The port of a stopped device receives lasting credentials (open)

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** Another local user who binds the API port of a stopped device gets a browser's cookie or a WebDAV password, which stay valid.
- **Cause.** The loopback listener has no TLS, and both are derived from the lasting token. See [the earlier options](stopped-device-port.md).
- **Considered, not built.** Credentials per process break every saved WebDAV password at each start, which 0.2.0 does not. They do not protect a browser either: the other user can serve a script for that origin, which outlasts the restart.
  TLS on loopback needs an installed certificate, and socket activation exists only under some service managers. Both are new features.
- **Failed attempt.** With the WebDAV password derived from the process token, the test passed, and a password that a client had saved was refused after an ordinary restart. The device cannot tell the two requests apart.
  Checking the user of the connecting socket would refuse `davfs2`, system services and forwarded ports.
- **Test.** `StoppedPortTest`, expected to fail.
