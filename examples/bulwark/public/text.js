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
  not_joined: () => "You are still on your way in. Try again in a moment.",
  not_listed: () => "That is no longer on offer.",
  not_wounded: () => "That player is unhurt.",
  rejected: () => "It does not fit.",
  too_expensive: ({ price }) => `That costs ${price} gold.`,
  too_weak: () => "You are too weak for that.",
};

/** @type {Record<string, string | undefined>} */
const ERROR_MESSAGES = {
  outcome_unknown: "The server did not confirm that. Check whether it happened before you repeat it.",
  overloaded: "The server is busy. Try again in a moment.",
  refused: "You cannot do that now.",
  unauthenticated: "Your guest login has expired. Enter a name to start a new character.",
  unavailable: "The server cannot be reached. Your character is safe; try again in a moment.",
};

/** @param {any} error */
export function describeError(error) {
  if (typeof error.code !== "string") return String(error.message);
  return (
    REFUSAL_MESSAGES[error.reason]?.(error.details) ??
    ERROR_MESSAGES[error.code] ??
    "Something went wrong on the server. Try again later."
  );
}

/** @param {string} item an ID such as "item/sword-1" @returns {string} "sword-1" */
export function getItemKey(item) {
  return item.slice(item.indexOf("/") + 1);
}

/** @param {number} omittedCount */
function formatOmission(omittedCount) {
  return omittedCount > 0 ? ` and ${omittedCount} more` : "";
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
    `Here: ${room.occupants.map(({ name }) => name).join(", ")}${formatOmission(room.omittedOccupantCount)}.`,
    `On the ground: ${formatItems(room.items)}${formatOmission(room.omittedItemCount)}.`,
    `Exits: ${room.exits.join(", ")}.${room.shop ? " Try: shop" : ""}`,
  ].join("\n");
}

/** @param {import("./session.js").Status} status */
export function describeStatus({ health, gold, items }) {
  return `Health ${health} · ${gold} gold · Carrying ${formatItems(items)}`;
}

/**
 * @param {string} event the name of an event of the room or the player
 * @param {any} data
 * @param {(id: string) => string} getName
 * @returns {[text: string, style?: string] | undefined} undefined if the event is only drawn
 */
export function describeEvent(event, data, getName) {
  const name = data.name ?? getName(data.id);
  switch (event) {
    case "said":
      return [`${name} says: ${data.text}`, "chat"];
    case "healed":
      return [`Another player gives you ${data.amount} health.`, "chat"];
    case "whispered":
      return [`${name} whispers to ${data.listenerName}: ${data.text}`, "chat"];
    case "sold":
      return [`Your ${getItemName(data.item)} was sold for ${data.amount} gold.`, "notice"];
    case "outbid":
      return [`You were outbid on the ${getItemName(data.item)}, and have your ${data.amount} gold back.`, "notice"];
    case "won":
      return [`You won the auction of the ${getItemName(data.item)}.`, "notice"];
    case "unsold":
      return [`Nobody bought your ${getItemName(data.item)}, so you have it back.`, "notice"];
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
