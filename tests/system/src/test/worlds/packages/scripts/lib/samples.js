// Typical uses of ten packages. Node.js runs this module too, for the expected results.
import Decimal from "decimal.js";
import { mat4, vec3 } from "gl-matrix";
import { produce } from "immer";
import { cloneDeep, get, groupBy, isEqual, merge, sortBy, startCase } from "lodash-es";
import pathfinding from "pathfinding";
import * as ROT from "rot-js";
import { createNoise2D } from "simplex-noise";
import { v4, v5, validate } from "uuid";
import { assign, createActor, createMachine } from "xstate";
import { z } from "zod";

const ORDER = z.object({
  item: z.string().min(2),
  count: z.number().int().positive().default(1),
  mail: z.email().optional(),
});
const TAX_RATE = new Decimal("0.19");
const DOOR = createMachine({
  initial: "closed",
  context: { openCount: 0 },
  states: {
    closed: {
      on: { toggle: { target: "open", actions: assign({ openCount: ({ context }) => context.openCount + 1 }) } },
    },
    open: { on: { toggle: "closed" } },
  },
});

function digDungeon() {
  ROT.RNG.setSeed(7);
  let tiles = "";
  new ROT.Map.Digger(20, 12).create((x, y, tile) => (tiles += tile));
  return tiles;
}

function toggleDoor() {
  const door = createActor(DOOR).start();
  for (let count = 0; count < 3; count++) door.send({ type: "toggle" });
  return door.getPersistedSnapshot();
}

export function computeSamples() {
  let seed = 1;
  const noise = createNoise2D(() => (seed = (seed * 16807) % 2147483647) / 2147483647);
  const party = {
    members: [
      { name: "bo", level: 2 },
      { name: "al", level: 1 },
    ],
  };
  const grid = new pathfinding.Grid([
    [0, 1, 0],
    [0, 1, 0],
    [0, 0, 0],
  ]);
  return {
    lodash: [
      sortBy(party.members, "name"),
      groupBy(party.members, "level"),
      get(party, "members[1].name"),
      merge(cloneDeep(party), { gold: 1 }),
      isEqual(party, cloneDeep(party)),
      startCase("ironSword"),
    ],
    glMatrix: [...vec3.transformMat4(vec3.create(), [1, 2, 3], mat4.fromYRotation(mat4.create(), 0.5))],
    simplexNoise: [noise(0.3, 0.7), noise(-4, 9.5)],
    rot: digDungeon(),
    pathfinding: new pathfinding.AStarFinder().findPath(0, 0, 2, 0, grid),
    decimal: [new Decimal("0.1").plus("0.2").times(TAX_RATE), Decimal.sqrt(2), TAX_RATE.pow("1.5")],
    uuid: [v5("sword", v5.URL), validate(v4())],
    zod: [
      ORDER.parse({ item: "axe", mail: "al@example.com" }),
      ORDER.safeParse({ item: "a", count: 0.5 }).error?.issues,
    ],
    immer: [produce(party, (draft) => void draft.members[0].level++), party],
    xstate: toggleDoor(),
  };
}
