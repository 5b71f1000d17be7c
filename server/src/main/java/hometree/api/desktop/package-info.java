/** Hands files to the programs of this computer's desktop, for the user who runs the device. */
@NullMarked
package hometree.api.desktop;

import org.jspecify.annotations.NullMarked;
