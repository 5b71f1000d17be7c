#!/bin/sh
# For a double click in a file manager on macOS or Linux.
exec "$(dirname "$0")/bin/hometree" open
