/** Times what people use: the command line, the mount, WebDAV, the web page, pins and bundles. */
@NullMarked
package hometree.harness.bench.clients;

import org.jspecify.annotations.NullMarked;
