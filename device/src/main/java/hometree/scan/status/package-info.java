/** What a scan reports: its progress, its problems and what it has left out. */
@NullMarked
package hometree.scan.status;

import org.jspecify.annotations.NullMarked;
