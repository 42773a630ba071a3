# Existing players could not connect while `import` checked its file

**Found by** a model testing the clients.

**How it showed.** With session hooks, the calls of an existing player on a new connection waited for the whole check.

**Cause.** A gateway creates an object for its connections when it first needs one, and the check delays every absent object.

**Fix.** Gateways' objects are exempt, because their IDs are random. It costs nothing.

**Test.** `SessionsTest.existingPlayerConnectsWhileAnImportChecksItsFile`.
