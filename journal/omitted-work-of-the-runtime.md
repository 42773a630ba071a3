# `export --omit-open-work` left out the runtime's own steps

**Found by** a model reading the operator's tools.

**How it showed.** An item whose destruction was decided had neither a line nor a destroyed ID, so a call could create it again. A feed
lacked a whole segment of saved entries. A session could be exported with a connection that only an omitted message would detach.

**Cause.** The export settled exchanges for the lines, but read the destroyed IDs from the unsettled headers. Queues and gateways move
their data by ordinary messages, which the option omits.

**Fix.** The export records the IDs that its settlement destroys, applies the cut's unconsumed writes of segments, and writes sessions
without their connections. Taking cuts until none has such a message was rejected: a busy feed nearly always has one.

**Cost.** One scan of the cut's unconsumed messages. With this option, a player cannot resume a session in the new cluster.

**Test.** `OpenWorkExportTest`.
