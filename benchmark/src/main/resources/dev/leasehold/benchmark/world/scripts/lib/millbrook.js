// The starter zone, as the level editor would export it.

export const START_ZONE = "zone/millbrook";
export const START_ROOM = "room/square";
export const AUCTION_HOUSE = "auction/main";

/**
 * Objects in creation order. An item with a `buyout` starts as an auction listing.
 *
 * @type {{id: string, args: Record<string, any>, holder?: string, buyout?: number}[]}
 */
export const PLACEMENTS = [
  {
    id: START_ROOM,
    args: {
      name: "Millbrook Square",
      description: "Cobbles, a dry fountain and the smell of the forge.",
      exits: { east: { room: "room/smithy" }, north: { room: "room/yard", door: "door/gate-1" } },
    },
  },
  {
    id: "room/smithy",
    args: {
      name: "The Smithy",
      description: "Blades hang from every beam. The smith does not haggle.",
      exits: { west: { room: START_ROOM } },
      shop: "shop/smith",
    },
  },
  {
    id: "room/yard",
    args: {
      name: "Outer Yard",
      description: "The wall has fallen here, and orcs come and go as they please.",
      exits: { south: { room: START_ROOM, door: "door/gate-2" }, west: { room: "room/camp" } },
    },
  },
  {
    id: "room/camp",
    args: {
      name: "Orc Camp",
      description: "Hide tents stand around a smoking pit.",
      exits: { east: { room: "room/yard" } },
    },
  },
  { id: "door/gate-1", args: { twin: "door/gate-2" } },
  { id: "door/gate-2", args: { twin: "door/gate-1" } },
  { id: "shop/smith", args: { catalog: { dagger: 15, shield: 40, lantern: 8 }, minStock: 3 } },
  { id: AUCTION_HOUSE, args: {} },
  { id: "item/sword-1", args: { description: "The only sword in town." }, holder: START_ROOM },
  { id: "bag/satchel-1", args: { capacity: 8 }, holder: "room/smithy" },
  { id: "item/horn-1", args: { description: "A cracked war horn." }, holder: "room/camp" },
  { id: "item/amulet-1", args: { description: "It is warm." }, holder: START_ZONE, buyout: 80 },
  { id: "item/helmet-1", args: { description: "One dent." }, holder: START_ZONE, buyout: 30 },
  { id: "orc/snag", args: { name: "Snag", room: START_ROOM, isSentry: true } },
  { id: "orc/gorm", args: { name: "Chief Gorm", room: "room/camp", maxHealth: 80, isSentry: true } },
  { id: "orc/urzul", args: { name: "Urzul", room: "room/yard", chief: "orc/gorm" } },
  { id: "orc/mogra", args: { name: "Mogra", room: "room/camp", chief: "orc/gorm" } },
];
