# `import` refused some objects that were within the limits

**Found by** a model testing each documented limit with the operator's commands.

**How it showed.** A state of 96 Mi Chinese characters ran, and passed `backup`, `restore` and `export`. `import` refused its line, and
wrote nothing.

**Cause.** The state's limit counts characters. An import encoded the whole state as the changes of one turn, which may have 96 MiB of
UTF-8, and sent the object in one request of at most 128 MiB. By the code, that also excluded a million items with long IDs.

**Fix.** The command writes an object of over 8 MiB as a snapshot, in parts of about 2 MiB, while its ID stays reserved. The last part
creates it. Each part names the checksum of those before it, which the header keeps as its tick number meanwhile, so a repeated part is ignored and
two imports cannot mix theirs. A cancellation deletes the parts. Higher limits were rejected: they would put 288 MiB into one log entry.

**Cost.** One commit per part, in sequence. The command encodes such a state twice.

**Tests.** `ObjectLineTest` and `ImportTest`.
