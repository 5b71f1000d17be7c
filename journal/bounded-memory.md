# Memory that does not grow with the tree

Question for a run at full size: does any command or endpoint end a small device, a command or the mount at 3 million files, alone or 64 at once?
