# PEM files with spaces, and UTF-16 files, were refused without their cause

**Found by** a model checking the files that users save.

**How it showed.** A certificate, key or `ca.pem` with a space at the end of its lines was refused as "not valid", as was one in UTF-16. For `ca.pem`, the message named
two other files. An argument file in UTF-16 without a byte order mark got "Illegal character", and `NaN` got advice to enable a Jackson option.

**Cause.** Netty's PEM reader ends a block's content at the first space. The other messages were the libraries' own.

**Fix.** The lines of a PEM file are stripped. A file without a `BEGIN` line is refused by name, with the required encoding. The messages about `--ca-file` and argument files
state the encoding too. No encoding is detected.

**Cost.** None.

**Tests.** `NodeCredentialsTest.ignoresSpacesAroundLinesAndNamesUtf16File`, `HttpClientsTest` and `JsonArgumentsTest`.
