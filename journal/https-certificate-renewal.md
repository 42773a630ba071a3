# HTTPS served a certificate that the node had refused

Found by a model testing clients and connectors. After `node.pem` and `node.key` were replaced before `ca.pem`, clients could no
longer connect, although the manual allows any order.

**Cause.** HTTPS reloaded the two files without the check against the authority.

**Fix.** `NodeCredentials` builds the HTTPS context from the files that it has accepted.

**Cost.** None.

**Test.** `NodeOptionsTest`.
