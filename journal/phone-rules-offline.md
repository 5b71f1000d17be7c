# Rules on the page

## Problem

Offline, the page searched only names. A device's bare word also matches tags, notes and the directories above a file, lists one of several copies, and leaves out clutter,
so the same text gave 8 results offline and 33 online. Rules were refused.

## Options

| Option | Result |
|---|---|
| Compile the parser with TeaVM | Not tried. The parser is about 1,100 lines around some 60 regular expressions, and `./hometree` would need the compiler for every build |
| Port the whole parser | Its informal spellings and its detection of mistakes would exist twice, and every change would have to be made in both |
| The device compiles each folder's rule, and the page evaluates it | It would spare the device its rule updates (see [speed](phone-speed.md)), but each listing would then scan columns on a phone. Typed rules would still need a parser |
| **The page parses a strict subset, and refuses the rest** | Chosen. Folders keep their member sets |

A pattern becomes a regular expression over all names of a segment in one string. The device decides what is hidden, what is clutter and which copy is preferred, and sends that with each block.

## The check

`StoredTreePropertyTest` draws rules that the page must answer, and mutates them with informal spellings and mistakes. If the page answers a mutated rule at all,
the device must accept it too and give the same page. Each history checks up to 1,100 rules, for whole and limited trees.

It found:

- The directory at which a cycle is cut matches the words of its recorded parent, but its entries do not.
- An anchor that names a limited phone's own directory moved the page, where a device ignores it.
- Relative dates were refused in a household whose date is still 1970.

An independent test of 8,000 typed rules then found that `text:*.jpg` also matched the entries of a directory named `b.jpg`: the page did not collapse the wildcards before it formed the test for whole words.

## Limits

- `path:`, `under:`, `device:`, `volume:`, `copies:`, `hidden:` and `match:` are refused. The first four need the device's raw names of devices and volumes, which differ from the listed ones after a clash.
- A pending edit changes a search only for the edited entry, not for others that share its annotations, and a pending `hidden` not at all.
