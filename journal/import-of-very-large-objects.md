# `import` refuses some objects that are within the limits

**Found by** a model testing each documented limit with the operator's commands.

**How it showed.** A state of 96 Mi Chinese characters ran, and passed `backup`, `restore` and `export`. `import` refused its line, and
wrote nothing.

**Cause.** The state's limit counts characters. An import encodes the whole state as the changes of one turn, which may have 96 MiB of
UTF-8, and sends the object in one request of at most 128 MiB. By the code, that also excludes a million items with long IDs.

**Fix.** None was tried. Higher limits would put up to 288 MiB into one frame and one log entry. The import must instead write the log
in several records, as a snapshot does, while the ID stays reserved.

**Test.** `ObjectLineTest.acceptsStateOf33MebiNonAsciiCharacters` is expected to fail.
