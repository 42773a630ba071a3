// The text commands. Each returns the text to show, or nothing if the room's event will report it.
import { describeRoom, describeStatus, formatItems, getItemKey, getItemName } from "./text.js";

/** @typedef {import("./session.js").Session} Session */
/** @typedef {{usage: string, keepsAllWords?: boolean, run(session: Session, words: string[]): Promise<string | void>}} Command */

const AUCTION_HOUSE = "auction/main";
const STOP_WORDS = new Set(["a", "an", "at", "for", "gold", "my", "on", "the", "to"]);

/** @param {string} [word] */
function parseInteger(word = "") {
  if (!/^\d{1,9}$/.test(word)) throw new Error("That needs a whole number. Try: help");
  return Number(word);
}

/** @param {string[]} items @param {string} [name] */
function findItem(items, name = "") {
  const item = items.find((candidate) => getItemName(candidate) === name);
  if (!item) throw new Error(`There is no ${name || "such item"}. You see: ${formatItems(items)}.`);
  return item;
}

/** @param {Session} session @returns {Promise<{item: string, price: number}[]>} */
async function listStock(session) {
  return session.room.shop ? session.callObject(session.room.shop, "listStock") : [];
}

/** @typedef {{offers: {item: string, buyout: number, bid: number}[], remainingCount: number}} OfferPage */

/** @param {OfferPage} page @param {string} kind @param {number} pageNumber */
function formatOffers({ offers, remainingCount }, kind, pageNumber) {
  const lines = offers.map(({ item, buyout, bid }) => `${getItemKey(item)}: ${buyout} gold, highest bid ${bid}`);
  const nextCommand = ["auction", kind, pageNumber + 1].filter(Boolean).join(" ");
  return remainingCount > 0 ? [...lines, `and ${remainingCount} more. Try: ${nextCommand}`] : lines;
}

/**
 * Returns the only offer that matches `name`. If several do, the error lists them.
 *
 * @param {Session} session
 * @param {string} name a kind such as "dagger", or a key such as "dagger-smith1"
 * @param {{item: string, price: number}[]} stock the shop's offers to consider too
 * @returns {Promise<{item: string, buyout?: number}>} `buyout` is absent from a shop's offer
 */
async function selectOffer(session, name, stock) {
  if (!name) throw new Error("That needs an item. Try: auction, or shop");
  const exactOffer = await session.callObject(AUCTION_HOUSE, "findOffer", { key: name });
  if (exactOffer) return exactOffer;
  /** @type {OfferPage} */
  const page = await session.callObject(AUCTION_HOUSE, "search", { kind: name });
  const wares = stock.filter(({ item }) => getItemName(item) === name || getItemKey(item) === name);
  const matches = [...wares, ...page.offers];
  if (matches.length === 0) throw new Error("That is not on offer. Try: auction, or shop");
  if (matches.length === 1) return matches[0];
  const lines = wares.map(({ item, price }) => `${getItemKey(item)}: ${price} gold in this shop`);
  throw new Error(["Which one? Use its full name:", ...lines, ...formatOffers(page, name, 1)].join("\n"));
}

/**
 * Returns the only player that the first of `words` name. If several match, the error lists them.
 *
 * @param {Session} session
 * @param {string[]} words a name or "@" and a player's key, followed by the text
 * @param {(player: string) => string} formatCommand for the list of players that share a name
 * @returns {Promise<{id: string, wordCount: number}>}
 */
async function selectPlayer(session, words, formatCommand) {
  if (/^@[\w-]+$/.test(words[0] ?? "")) return { id: `player/${words[0].slice(1)}`, wordCount: 1 };
  /** @type {{id: string, name: string, x: number, y: number, wordCount: number}[]} */
  const players = await session.callObject(session.status.room, "searchPlayers", { text: words.join(" ") });
  if (players.length === 0) throw new Error("You see no such player.");
  if (players.length === 1) return players[0];
  const lines = players.map(
    ({ id, name, x, y }) => `${name} at ${x} ${y}: ${formatCommand(id.replace("player/", "@"))}`,
  );
  throw new Error(["Which one?", ...lines].join("\n"));
}

/** @param {Session} session */
function findBag({ status }) {
  const bag = status.items.find((item) => item.startsWith("bag/"));
  if (!bag) throw new Error("You have no bag.");
  return bag;
}

/** @param {boolean} isOpen @returns {Command} */
function createDoorCommand(isOpen) {
  return {
    usage: "DIRECTION",
    async run(session, [direction = ""]) {
      await session.callPlayer("setDoor", { direction, isOpen });
      return `The door is ${isOpen ? "open" : "closed"}.`;
    },
  };
}

/** @type {Record<string, Command>} */
const COMMANDS = {
  look: {
    usage: "",
    async run(session) {
      await session.refreshState();
      return describeRoom(session.room);
    },
  },
  go: {
    usage: "DIRECTION",
    async run(session, [direction = ""]) {
      await session.callPlayer("go", { direction });
      return describeRoom(session.room);
    },
  },
  walk: {
    usage: "X Y",
    async run(session, [x, y]) {
      await session.callPlayer("walk", { x: parseInteger(x), y: parseInteger(y) });
    },
  },
  open: createDoorCommand(true),
  close: createDoorCommand(false),
  say: {
    usage: "TEXT",
    keepsAllWords: true,
    async run(session, words) {
      await session.callPlayer("say", { text: words.join(" ") });
    },
  },
  whisper: {
    usage: "PLAYER TEXT",
    keepsAllWords: true,
    async run(session, words) {
      const listener = await selectPlayer(session, words, (player) => `whisper ${player} TEXT`);
      const text = words.slice(listener.wordCount).join(" ");
      await session.callPlayer("whisper", { listener: listener.id, text });
    },
  },
  heal: {
    usage: "PLAYER",
    keepsAllWords: true,
    async run(session, words) {
      const target = await selectPlayer(session, words, (player) => `heal ${player}`);
      const { amount } = await session.callPlayer("heal", { target: target.id });
      return `You give up ${amount} health.`;
    },
  },
  attack: {
    usage: "[ORC]",
    async run(session, words) {
      const name = words.join(" ");
      const orc = session.room.occupants.find(
        (occupant) => occupant.id.startsWith("orc/") && occupant.name.toLowerCase().includes(name),
      );
      if (!orc) throw new Error("You see no such orc.");
      await session.callPlayer("attack", { target: orc.id });
    },
  },
  inventory: {
    usage: "",
    async run(session) {
      await session.refreshState();
      return describeStatus(session.status);
    },
  },
  take: {
    usage: "ITEM",
    async run(session, [name]) {
      const { room, status } = session;
      const item = room.omittedItemCount > 0 && (await session.callObject(status.room, "searchFloor", { kind: name }));
      await session.callPlayer("take", { item: item || findItem(room.items, name) });
    },
  },
  drop: {
    usage: "ITEM",
    async run(session, [name]) {
      await session.callPlayer("drop", { item: findItem(session.status.items, name) });
    },
  },
  examine: {
    usage: "ITEM",
    async run(session, [name]) {
      const item = findItem([...session.status.items, ...session.room.items], name);
      const { description, items } = await session.callObject(item, "describe");
      return items ? `${description} It holds ${formatItems(items)}.` : description;
    },
  },
  pack: {
    usage: "ITEM",
    async run(session, [name]) {
      const bag = findBag(session);
      await session.callPlayer("pack", { item: findItem(session.status.items, name), bag });
      return `You put the ${name} into your ${getItemName(bag)}.`;
    },
  },
  unpack: {
    usage: "ITEM",
    async run(session, [name]) {
      const bag = findBag(session);
      const { items } = await session.callObject(bag, "describe");
      await session.callPlayer("unpack", { item: findItem(items, name), bag });
      return `You take the ${name} out of your ${getItemName(bag)}.`;
    },
  },
  shop: {
    usage: "",
    async run(session) {
      const stock = await listStock(session);
      const lines = stock.map(({ item, price }) => `${getItemName(item)}: ${price} gold`);
      return lines.join("\n") || "Nothing is for sale here.";
    },
  },
  auction: {
    usage: "[ITEM] [PAGE]",
    async run(session, words) {
      const pageNumber = /^\d/.test(words.at(-1) ?? "") ? parseInteger(words.pop()) : 1;
      const [kind = ""] = words;
      const page = await session.callObject(AUCTION_HOUSE, "search", { kind, pageNumber });
      const lines = formatOffers(page, kind, pageNumber);
      return lines.join("\n") || "The auction house has no such offer.";
    },
  },
  buy: {
    usage: "ITEM",
    async run(session, [name = ""]) {
      const { item, buyout } = await selectOffer(session, name, await listStock(session));
      if (buyout === undefined) {
        const { price } = await session.callPlayer("buy", { item });
        return `You buy the ${getItemName(item)} for ${price} gold.`;
      }
      if (session.room.shop && name !== getItemKey(item)) {
        throw new Error(
          `The shop has no ${name}. The auction house has one for ${buyout} gold. To confirm: buy ${getItemKey(item)}`,
        );
      }
      const { price } = await session.callPlayer("buyOut", { item, maxPrice: buyout });
      return `You buy the ${getItemName(item)} at auction for ${price} gold.`;
    },
  },
  sell: {
    usage: "ITEM",
    async run(session, [name]) {
      const item = findItem(session.status.items, name);
      const { price } = await session.callPlayer("sell", { item });
      return `You sell the ${name} for ${price} gold.`;
    },
  },
  bid: {
    usage: "ITEM GOLD",
    async run(session, [name = "", amount]) {
      const { item } = await selectOffer(session, name, []);
      await session.callPlayer("bid", { item, amount: parseInteger(amount) });
      return `Your bid of ${amount} gold on the ${getItemName(item)} is the highest.`;
    },
  },
  list: {
    usage: "ITEM GOLD",
    async run(session, [name, buyout]) {
      const item = findItem(session.status.items, name);
      await session.callPlayer("list", { item, buyout: parseInteger(buyout) });
      return `The auction house offers your ${name} for ${buyout} gold.`;
    },
  },
  help: {
    usage: "",
    run: async () =>
      Object.entries(COMMANDS)
        .map(([name, { usage }]) => `${name} ${usage}`.trim())
        .join(" · "),
  },
};

/** @param {Session} session @param {string} line */
export async function runCommand(session, line) {
  const [verb, ...words] = line.trim().split(/\s+/);
  const name = verb.toLowerCase();
  if (!Object.hasOwn(COMMANDS, name)) throw new Error(`Unknown command "${verb}". Try: help`);
  const command = COMMANDS[name];
  const keywords = words.map((word) => word.toLowerCase()).filter((word) => !STOP_WORDS.has(word));
  // Ignoring a word would read "1 000" as 1.
  if (command.usage.endsWith("GOLD") && keywords.length > command.usage.split(" ").length) {
    throw new Error(`That has too many words. Try: ${name} ${command.usage}`);
  }
  return command.run(session, command.keepsAllWords ? words : keywords);
}
