// The wording of everything that the server reports as data.

/** @type {Record<string, ((details: any) => string) | undefined>} */
const REFUSAL_MESSAGES = {
  bid_above_buyout: ({ buyout }) => `You can buy it outright for ${buyout} gold.`,
  bid_too_low: ({ bid }) => `You must bid more than ${bid} gold.`,
  containment_cycle: () => "A bag cannot go inside itself.",
  door_closed: ({ direction }) => `The door is closed. Try: open ${direction}`,
  insufficient_funds: () => "There is not enough gold for that.",
  invalid_argument: ({ name }) => `That needs a valid ${name}. Try: help`,
  invalid_move: () => "That cannot go there.",
  no_door: () => "There is no door that way.",
  no_exit: () => "You cannot go that way.",
  no_shop: () => "There is no shop here.",
  no_target: () => "There is nobody to fight.",
  not_for_sale: () => "The shop does not deal in that.",
  not_here: () => "Your target has gone.",
  not_holder: () => "Somebody else was faster.",
  not_listed: () => "That is no longer on offer.",
  rejected: () => "It does not fit.",
  too_expensive: ({ price }) => `That costs ${price} gold.`,
};

/** @param {any} error */
export function describeError(error) {
  return REFUSAL_MESSAGES[error.reason]?.(error.details) ?? String(error.message);
}

/** @param {string} item an ID such as "item/sword-1" @returns {string} "sword" */
export function getItemName(item) {
  return item.slice(item.indexOf("/") + 1, item.lastIndexOf("-"));
}

/** @param {string[]} items */
export function formatItems(items) {
  return items.map(getItemName).join(", ") || "nothing";
}

/** @param {import("./session.js").Room} room */
export function describeRoom(room) {
  return [
    `${room.name}. ${room.description}`,
    `Here: ${room.occupants.map(({ name }) => name).join(", ")}. On the ground: ${formatItems(room.items)}.`,
    `Exits: ${room.exits.join(", ")}.${room.shop ? " Try: shop" : ""}`,
  ].join("\n");
}

/** @param {import("./session.js").Status} status */
export function describeStatus({ health, gold, items }) {
  return `Health ${health} · ${gold} gold · Carrying ${formatItems(items)}`;
}

/**
 * @param {string} event the name of a room's event
 * @param {any} data
 * @param {(id: string) => string} getName
 * @returns {[text: string, style?: string] | undefined} undefined if the event is only drawn
 */
export function describeEvent(event, data, getName) {
  const name = data.name ?? getName(data.id);
  switch (event) {
    case "said":
      return [`${name} says: ${data.text}`, "chat"];
    case "entered":
      return [`${name} arrives.`];
    case "left":
      return [`${name} is gone.`];
    case "taken":
      return [`${name} picks up the ${getItemName(data.item)}.`];
    case "dropped":
      return [`${name} drops the ${getItemName(data.item)}.`];
    case "hit": {
      const outcome = data.health === 0 ? `${name} falls` : `${data.health} health left`;
      return [`${getName(data.attacker)} hits ${name} for ${data.damage}: ${outcome}.`, "combat"];
    }
    default:
      return undefined;
  }
}
