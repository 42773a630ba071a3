# A worker without its compression library neither started nor exited

Found by a model testing nodes. With TLS and an unwritable `java.io.tmpdir`, the worker logged two warnings and never became
ready.

**Cause.** The library was first loaded in a connection's listener, whose errors Netty only logs.

**Fix.** A network that can compress loads the library when it is created, and the error names the directory.

**Cost.** None.

**Test.** `CompressionLibraryTest`.
