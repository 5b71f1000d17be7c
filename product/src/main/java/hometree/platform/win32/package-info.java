/** Calls of the Windows API, on 64-bit Windows. */
@NullMarked
package hometree.platform.win32;

import org.jspecify.annotations.NullMarked;
