// Holds a random number, the time, references into state and a regular expression's position across awaits.
import { defineObject } from "leasehold";

const LETTER = /\w/g;

export default defineObject({
  init: () => /** @type {Record<string, any>} */ ({ entries: [], responses: [], dictionary: Object.create(null) }),
  methods: {
    start: () => null,
    async scanText(ctx, { text, mirror }) {
      const entry = { nonce: Math.random(), timeMs: Date.now() };
      const { entries, responses } = ctx.state;
      entries.push({}, entry, {});
      // The bound ends the loop if LETTER loses its position.
      for (let match; responses.length <= text.length && (match = LETTER.exec(text));) {
        responses.push(await ctx.call(mirror, "record", { token: `${match[0]} ${entry.nonce}` }));
      }
      return { ...entry, entryIndex: entries.indexOf(entry), hasPrototype: "constructor" in ctx.state.dictionary };
    },
  },
});
