// Paging lists each item once, oldest first, although the cursor's item leaves and the holder changes its owner.
import { compareValues } from "../compare.js";

const PAGE_SIZE = 2;

/** @type {import("./index.js").Scenario} */
export const paging = {
  async runRound(client) {
    const [{ holder, parts }, receiver] = await Promise.all([client.createHolder(6), client.createHolder(0)]);
    /** @type {string[]} */
    const listed = [];
    /** @type {string | null | undefined} */
    let cursor;
    while (cursor !== null && listed.length <= parts.length) {
      const page = await client.getResult(holder, "listParts", { cursor, limit: PAGE_SIZE });
      if (page.items.length === 0) break;
      cursor = page.cursor;
      listed.push(...page.items);
      await client.getResult(holder, "moveParts", {
        moves: [{ item: page.items.at(-1), from: holder, to: receiver.holder }],
      });
      await client.changeOwner(holder);
    }
    return { holder, parts, listed };
  },

  checkRound: ({ holder, parts, listed }) => compareValues(`pages of ${holder}`, listed, parts),

  corruptions: {
    "paging that started again": ({ listed }) => listed.splice(PAGE_SIZE, 0, listed[0]),
    "a skipped item": ({ listed }) => listed.splice(PAGE_SIZE, 1),
  },
};
