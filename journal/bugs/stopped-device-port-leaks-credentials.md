# The port of a stopped device receives lasting credentials (fixed on Linux)

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** Another local user who binds the API port of a stopped device gets a browser's cookie or a WebDAV password, which stay valid.
- **Cause.** The loopback listener has no TLS, and both are derived from the lasting token. See [the earlier options](../stopped-device-port.md).
- **Considered, not built.** Credentials per process break every saved WebDAV password at each start, which 0.2.0 does not. They do not protect a browser either: the other user can serve a script for that origin, which outlasts the restart.
  TLS on loopback needs an installed certificate, and socket activation exists only under some service managers. Both are new features.
- **Failed attempt.** With the WebDAV password derived from the process token, the test passed, and a password that a client had saved was refused after an ordinary restart. The device cannot tell the two requests apart.
- **Fix on Linux.** `sock_diag` names the account of the client's socket in one query, where `/proc/net/tcp` lists every socket of the machine. The objection was `davfs2`, system services and forwarded ports.
  System accounts may therefore use the read-only password, and any other account is admitted once it redeems a sign-in link, which expires with the process. A socket that its process has closed reports user ID 0, so it counts as unknown.
- **A planted script** was first thought to have no fix. See [the port of a stopped device](../stopped-device-port.md#a-planted-script).
- **Open.** macOS and Windows have no such check. Both have calls for it, which could not be run here.
- **Test.** `StoppedPortTest`, which sends the credentials from other user IDs. Its predecessor required that a restart invalidate the password for the owner's own account too.
