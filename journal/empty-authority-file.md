# An empty `--ca-file` was accepted

**Found by** a model checking the files that users save.

**How it showed.** The commands' HTTP client was built from an empty file without an error. By reading, it then trusts no server, and no message names the file.

**Cause.** The JDK returns no certificates for an empty stream, and throws only for other content.

**Fix.** A file without a certificate is refused by name.

**Cost.** An empty file is also refused with an `http` URL, which does not need it.

**Other variants.** Of 45 variants of an argument file, 39 reached the script and none was misread; 6 were refused as invalid or empty JSON. A key and a certificate loaded with
any line ends, blank lines and a byte order mark. UTF-16, and a server certificate with spaces at the ends of its lines, were refused with the file's name, but not with that cause.

**Test.** `HttpClientsTest`.
