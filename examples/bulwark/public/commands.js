// The text commands. Each returns the text to show, or nothing if the room's event will report it.
import { describeRoom, describeStatus, formatItems, getItemName } from "./text.js";

/** @typedef {import("./session.js").Session} Session */
/** @typedef {{usage: string, run(session: Session, words: string[]): Promise<string | void>}} Command */

const AUCTION_HOUSE = "auction/main";

/** @param {string} [word] */
function parseInteger(word = "") {
  if (!/^\d{1,9}$/.test(word)) throw new Error("That needs a whole number. Try: help");
  return Number(word);
}

/** @param {string[]} items @param {string} [name] */
function findItem(items, name = "") {
  const item = items.find((candidate) => getItemName(candidate) === name.toLowerCase());
  if (!item) throw new Error(`There is no ${name || "such item"}. You see: ${formatItems(items)}.`);
  return item;
}

/** @param {Session} session @returns {Promise<{item: string, price: number}[]>} */
async function listStock(session) {
  return session.room.shop ? session.callObject(session.room.shop, "listStock") : [];
}

/** @param {Session} session @returns {Promise<{item: string, buyout: number, bid: number}[]>} */
function searchOffers(session, name = "") {
  return session.callObject(AUCTION_HOUSE, "search", { kind: name.toLowerCase() });
}

/** @param {Session} session @param {string} [name] */
async function findOffer(session, name) {
  const [offer] = name ? await searchOffers(session, name) : [];
  if (!offer) throw new Error("That is not on offer. Try: auction, or shop");
  return offer;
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
      await session.callPlayer("setDoor", { direction: direction.toLowerCase(), isOpen });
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
      await session.callPlayer("go", { direction: direction.toLowerCase() });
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
    async run(session, words) {
      await session.callPlayer("say", { text: words.join(" ") });
    },
  },
  attack: {
    usage: "[ORC]",
    async run(session, words) {
      const name = words.join(" ").toLowerCase();
      const orc = session.room.occupants.find(
        (occupant) => occupant.id.startsWith("orc/") && occupant.name.toLowerCase().includes(name),
      );
      if (!orc) throw new Error("You see no such orc.");
      await session.callPlayer("attack", { target: orc.id });
    },
  },
  inventory: { usage: "", run: async ({ status }) => describeStatus(status) },
  take: {
    usage: "ITEM",
    async run(session, [name]) {
      await session.callPlayer("take", { item: findItem(session.room.items, name) });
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
    usage: "[ITEM]",
    async run(session, [name]) {
      const lines = (await searchOffers(session, name)).map(
        ({ item, buyout, bid }) => `${getItemName(item)}: ${buyout} gold, highest bid ${bid}`,
      );
      return lines.join("\n") || "The auction house has no such offer.";
    },
  },
  buy: {
    usage: "ITEM",
    async run(session, [name = ""]) {
      const stock = await listStock(session);
      const ware = stock.find(({ item }) => getItemName(item) === name.toLowerCase());
      if (ware) {
        const { price } = await session.callPlayer("buy", { item: ware.item });
        return `You buy the ${name} for ${price} gold.`;
      }
      const { item, buyout } = await findOffer(session, name);
      const { price } = await session.callPlayer("buyOut", { item, maxPrice: buyout });
      return `You buy the ${name} at auction for ${price} gold.`;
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
    async run(session, [name, amount]) {
      const { item } = await findOffer(session, name);
      await session.callPlayer("bid", { item, amount: parseInteger(amount) });
      return `Your bid of ${amount} gold on the ${name} is the highest.`;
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
  return COMMANDS[name].run(session, words);
}
