# The port of a stopped device

**Problem.** After a crash `api.json` remained, and the command line and the mount sent the token to whichever local user had bound its port.

| Option | Outcome |
|---|---|
| Check the state directory's lock | Not enough: a starting device holds it while the old `api.json` still exists |
| Check the process ID | IDs are reused |
| A new `token` at each start | It would sign out every browser and WebDAV client |
| **Lock the byte whose offset is the bound port, and send a token that expires with the process** | Chosen. The lock prevents the connection. The token covers a kill between the check and the request, which `HttpURLConnection` repeats by itself |

A browser or a WebDAV client can check neither, so its cookie or read-only password can still leak. Only TLS would prevent that.

## A planted script

That user can also serve a page or a service worker, which has the origin, the cookie and the account of the real page. We had concluded that a browser which stays signed in admits both. That holds only while the origin stays the same.

| Option | Outcome |
|---|---|
| A new cookie at each start | The script reads the next sign-in link, or uses the next cookie |
| `Clear-Site-Data` at the first request | It does not end an open tab |
| A new port at each start | A planted page can register a worker on every port |
| **A new host name at each start, and a redirect from the old ones** | Chosen. The name has 64 random bits, and is not in use before the process holds the port |

At an old origin the cookie only obtains a redirect, and only for a navigation, whose target no script can read: a worker gets an opaque response, and a window is cross-origin. `Sec-Fetch-Site` tells browsers from other programs, which run no planted script and keep working.
The cost: an open tab reloads after a restart, and the browser must resolve `*.localhost`, as Chromium and Firefox do themselves.

`cases/access/planted_script_uses_session.py` plants a page and a worker in Chromium.

## macOS and Windows

The redirect is safe only if the other user cannot follow it with the collected cookie, so both needed the account of a connection.

| System | Source | Limits |
|---|---|---|
| Windows | `GetExtendedTcpTable` gives the process, and its token the user | Another user's token cannot be read, so no other account can be admitted. Explorer connects through the WebClient service, which counts as a system service, as davfs2 does. Tested under Wine, where a Linux process stands for the other user; the service's branch has never run |
| macOS | The table `net.inet.tcp.pcblist_n` has each socket's user ID | Its layout is private. If it does not attribute the listener to this process's user, it is not used, so a changed layout cannot lock the owner out. Tested only on tables that the test builds |

`lsof` was rejected because it starts a process for each connection.

**Open: the planted script on macOS.** Safari passes `RANDOM.localhost` to the system's resolver, which on older versions knows only `localhost`. Of the loopback addresses, macOS configures only 127.0.0.1 and ::1, so no other origin is both new and reachable.
