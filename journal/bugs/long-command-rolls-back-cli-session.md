# A long command set the stored session token back

**Found by** the independent test of clients and connectors.

**Symptom.** `hometree cat FILE | less` ended after other commands. After a restore, `ls` then showed an older tree than it had before.

**Cause.** Each command replaced the stored token with its own last one.

**Fix.** Under a file lock, a command joins its token with the stored one if that has changed since its start. Always joining was rejected, because the token would grow with every restart.

**Cost.** One file lock per changed token.

**Test.** `SessionFileTest`.
