/** A volume's files, through Linux system calls or the JDK's portable API. */
@NullMarked
package hometree.platform.disk;

import org.jspecify.annotations.NullMarked;
