// Receives one send per ledger entry. Exactly-once FIFO delivery makes its list equal to the ledger's.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ entries: /** @type {string[]} */ ([]) }),
  methods: { record: (ctx, { token }) => ctx.state.entries.push(token) },
});
