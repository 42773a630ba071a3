// The buildings and plants of Millbrook. All stand outside the areas in which one can walk.
import * as THREE from "three";
import { DOORWAY_WIDTH, findRoom, ROOM_ORIGINS, ROOM_SIZE } from "./layout.js";
import { addGroup, addShape } from "./shapes.js";

const [STONE, DARK_STONE, WOOD, PLASTER, FIRE] = [0x99948b, 0x716d68, 0x5f4129, 0xe3d3b2, 0xffb347];

/** By room: the hue, saturation and lightness of the ground, and the size of its stones in pixels. */
const GROUNDS = {
  "room/square": [36, 10, 52, 16],
  "room/smithy": [20, 14, 42, 32],
  "room/yard": [52, 22, 40, 11],
  "room/camp": [28, 30, 33, 9],
};

/** Returns a generator of numbers from 0 to 1 that is the same in each browser. */
function createRandom() {
  let seed = 0;
  return () => THREE.MathUtils.seededRandom(++seed * 7919);
}

/** @param {number[]} style @param {() => number} random */
function createGroundTexture([hue, saturation, lightness, size], random) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 512, height: 512 });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.fillStyle = `hsl(${hue} ${saturation}% ${lightness - (size < 16 ? 3 : 14)}%)`;
  context.fillRect(0, 0, canvas.width, canvas.height);
  for (let y = 0; y < canvas.height; y += size) {
    for (let x = (-(y / size) % 2) * (size / 2); x < canvas.width; x += size) {
      if (size < 16 && random() < 0.7) continue;
      context.fillStyle = `hsl(${hue + 20 * random() - 10} ${saturation}% ${lightness + 10 * random() - 5}%)`;
      context.beginPath();
      context.roundRect(x + 1, y + 1, size - 1.5, size - 1.5, 4);
      context.fill();
    }
  }
  return Object.assign(new THREE.CanvasTexture(canvas), { colorSpace: THREE.SRGBColorSpace, anisotropy: 4 });
}

/** @param {THREE.Object3D} parent @param {number} x @param {number} z @param {number} rotation @param {number} roofColor */
function addHouse(parent, x, z, rotation, roofColor) {
  const house = addGroup(parent, [x, 0, z], rotation);
  addShape(house, "box", DARK_STONE, [6.2, 0.8, 5.2], [0, 0, 0]);
  addShape(house, "box", PLASTER, [6, 2.8, 5], [0, 0.8, 0]);
  addShape(house, "box", WOOD, [6.2, 0.25, 5.2], [0, 3.4, 0]);
  addShape(house, "roof", roofColor, [6.4, 2.6, 7], [0, 3.6, 0]).rotation.y = Math.PI / 2;
  addShape(house, "box", DARK_STONE, [0.8, 2.4, 0.8], [1.8, 4.4, -0.8]);
  addShape(house, "box", WOOD, [1.2, 2.3, 0.3], [0, 0, 2.55]);
  for (const side of [1, -1]) {
    addShape(house, "box", 0xffd98a, [0.9, 0.9, 5.1], [1.8 * side, 1.7, 0], { glows: true });
    for (const end of [1, -1]) addShape(house, "box", WOOD, [0.3, 2.7, 0.3], [2.95 * side, 0.8, 2.45 * end]);
  }
}

/** @param {THREE.Object3D} parent @param {number} x @param {number} y @param {number} z @param {number} size */
function addFire(parent, x, y, z, size) {
  addShape(parent, "cone", 0xff7a26, [size, 1.3 * size, size], [x, y, z], { glows: true });
  addShape(parent, "cone", 0xffe08a, [0.6 * size, size, 0.6 * size], [x, y, z + 0.25 * size], { glows: true });
}

/** @param {THREE.Object3D} parent @param {number} x @param {number} y @param {number} z */
function addFirelight(parent, x, y, z) {
  const light = new THREE.PointLight(FIRE, 45, 20, 1.7);
  light.position.set(x, y, z);
  parent.add(light);
}

/**
 * Calls `addPart` at each step along one side of a room, which begins at (`x`, `z`).
 *
 * @param {number} x
 * @param {number} z
 * @param {{runsSouth?: boolean, hasDoorway?: boolean, step: number}} options
 * @param {(x: number, z: number) => void} addPart
 */
function addAlongSide(x, z, { runsSouth = false, hasDoorway = false, step }, addPart) {
  for (let offset = step / 2; offset < ROOM_SIZE; offset += step) {
    if (hasDoorway && Math.abs(offset - ROOM_SIZE / 2) < (DOORWAY_WIDTH + step) / 2 - 0.5) continue;
    addPart(runsSouth ? x : x + offset, runsSouth ? z + offset : z);
  }
}

/** @param {THREE.Object3D} parent @param {() => number} random */
function addBorders(parent, random) {
  for (const x of [0, ROOM_SIZE]) {
    addAlongSide(x, 0, { hasDoorway: x === 0, step: 2 }, (x, z) => {
      addShape(parent, "box", STONE, [2, 1.9, 0.9], [x, 0, z]);
      addShape(parent, "box", DARK_STONE, [1.1, 0.55, 1], [x, 1.9, z]);
    });
  }
  /** @type {[x: number, z: number, runsSouth: boolean, hasDoorway?: boolean][]} */
  const fences = [
    [0, ROOM_SIZE, false],
    [ROOM_SIZE, ROOM_SIZE, false],
    [ROOM_SIZE, 0, true, true],
    [2 * ROOM_SIZE, 0, true],
  ];
  for (const [x, z, runsSouth, hasDoorway] of fences) {
    addAlongSide(x, z, { runsSouth, hasDoorway, step: 2 }, (x, z) => {
      const fence = addGroup(parent, [x, 0, z], runsSouth ? Math.PI / 2 : 0);
      addShape(fence, "box", WOOD, [0.24, 1.2, 0.24], [0, 0, 0]);
      for (const y of [0.35, 0.8]) addShape(fence, "box", 0x86603c, [2, 0.15, 0.1], [0, y, 0]);
    });
  }
  /** @param {number} x @param {number} z */
  const addRubble = (x, z) => {
    const size = 1.2 + random();
    const color = random() < 0.5 ? STONE : DARK_STONE;
    addShape(parent, "rock", color, [size, size * (0.6 + random()), size], [x, 0, z]).rotation.y = 6 * random();
  };
  addAlongSide(0, -ROOM_SIZE, { step: 1.5 }, addRubble);
  addAlongSide(0, -ROOM_SIZE, { runsSouth: true, hasDoorway: true, step: 1.5 }, addRubble);
  addAlongSide(ROOM_SIZE, -ROOM_SIZE, { runsSouth: true, step: 1.5 }, addRubble);
  addAlongSide(-ROOM_SIZE, 0, { step: 0.8 }, (x, z) => {
    addShape(parent, "cone", WOOD, [0.6, 1.6 + random(), 0.6], [x, 0, z]).rotation.x = 0.3 * random();
  });
}

/** @param {THREE.Object3D} parent */
function addBuildings(parent) {
  addHouse(parent, -4, 4.5, Math.PI / 2, 0xa2452f);
  addHouse(parent, -4, 20, Math.PI / 2, 0x4d5f7a);
  addHouse(parent, -13, 12, Math.PI / 2, 0x8a5a2e);
  addHouse(parent, 52, 6, -Math.PI / 2, 0x4d5f7a);
  addHouse(parent, 52, 17, -Math.PI / 2, 0xa2452f);
  addHouse(parent, 41, -3.5, 0, 0x4a4441);

  const fountain = addGroup(parent, [-2.6, 0, 12.2]);
  addShape(fountain, "cylinder", STONE, [5, 0.7, 5], [0, 0, 0]);
  addShape(fountain, "cylinder", 0x57524b, [4.2, 0.72, 4.2], [0, 0, 0]);
  addShape(fountain, "cylinder", STONE, [0.7, 2, 0.7], [0, 0, 0]);
  addShape(fountain, "cylinder", STONE, [2, 0.25, 2], [0, 1.9, 0]);
  addShape(fountain, "ball", DARK_STONE, [0.7, 0.7, 0.7], [0, 2.1, 0]);

  const forge = addGroup(parent, [32, 0, -0.9]);
  addShape(forge, "box", DARK_STONE, [5, 3, 3.2], [0, 0, 0]);
  addShape(forge, "box", STONE, [2, 3.5, 2], [0, 3, -0.3]);
  addShape(forge, "box", 0xff7a26, [2.4, 1.2, 0.1], [0, 0.7, 1.6], { glows: true });
  addShape(forge, "cylinder", WOOD, [0.9, 0.6, 0.9], [4, 0, 1.7]);
  addShape(forge, "box", 0x3a3d44, [1.3, 0.4, 0.5], [4, 0.6, 1.7]);
  addFirelight(forge, 0, 1.6, 3.2);

  for (const [x, z] of [-21, -5].flatMap((offset) => [
    [offset, -27],
    [-27, offset],
  ])) {
    addShape(parent, "cone", 0xa57d52, [6.5, 5, 6.5], [x, 0, z]);
    addShape(parent, "cylinder", WOOD, [0.18, 6, 0.18], [x, 0, z]);
    addShape(parent, "roof", 0x1d1510, [1.8, 2.2, 1.6], [x, 0, z + 2.3]);
  }
  addShape(parent, "cylinder", DARK_STONE, [3.2, 0.4, 3.2], [-13, 0, -25.3]);
  addFire(parent, -13, 0.4, -25.3, 1.5);
  addFirelight(parent, -13, 2.4, -23.5);
}

/** @param {THREE.Object3D} parent @param {() => number} random */
function addTrees(parent, random) {
  for (let count = 0; count < 420; count++) {
    const [x, z, size] = [-45 + 115 * random(), -50 + 85 * random(), 0.7 + 0.6 * random()];
    // The camera is in the south, so more space stays free there.
    const isNearRoom = [-9, 0, 9].some((dx) => [-9, 0, 8].some((dz) => findRoom({ x: x + dx, z: z + dz })));
    if (isNearRoom || Math.hypot(x + 13, z - 12) < 7) continue;
    const color = [0x2f5d3a, 0x3c7043, 0x4d7a3a][count % 3];
    addShape(parent, "cylinder", WOOD, [0.5, 1.5 * size, 0.5], [x, 0, z]);
    addShape(parent, "cone", color, [3.8 * size, 3.6 * size, 3.8 * size], [x, 1.2 * size, z]);
    addShape(parent, "cone", color, [2.7 * size, 3 * size, 2.7 * size], [x, 3 * size, z]);
  }
}

/** Adds the scenery to `parent`, and returns the two wings of the gate. @param {THREE.Object3D} parent */
export function addScenery(parent) {
  const random = createRandom();
  addShape(parent, "box", 0x53763c, [400, 0.1, 400], [0, -0.15, 0]).castShadow = false;
  for (const [room, style] of Object.entries(GROUNDS)) {
    const material = new THREE.MeshLambertMaterial({ map: createGroundTexture(style, random) });
    const ground = new THREE.Mesh(new THREE.PlaneGeometry(ROOM_SIZE, ROOM_SIZE).rotateX(-Math.PI / 2), material);
    ground.position.set(ROOM_ORIGINS[room].x + ROOM_SIZE / 2, 0, ROOM_ORIGINS[room].z + ROOM_SIZE / 2);
    ground.receiveShadow = true;
    parent.add(ground);
  }
  addBorders(parent, random);
  addBuildings(parent);
  addTrees(parent, random);
  addFirelight(parent, ROOM_SIZE / 2, 4, 2);
  return [1, -1].map((side) => {
    const x = (ROOM_SIZE - side * DOORWAY_WIDTH) / 2;
    addShape(parent, "box", DARK_STONE, [1.5, 3.4, 1.5], [x - 0.75 * side, 0, 0]);
    addShape(parent, "cylinder", 0x33302d, [0.9, 0.3, 0.9], [x - 0.75 * side, 3.4, 0]);
    addFire(parent, x - 0.75 * side, 3.7, 0, 0.65);
    const wing = addGroup(parent, [x, 0, 0]);
    const middle = (side * DOORWAY_WIDTH) / 4;
    addShape(wing, "box", 0x7a5230, [DOORWAY_WIDTH / 2 - 0.05, 2.5, 0.2], [middle, 0, 0]);
    for (const y of [0.5, 1.8]) addShape(wing, "box", 0x33302d, [DOORWAY_WIDTH / 2 - 0.1, 0.18, 0.26], [middle, y, 0]);
    wing.userData.openRotation = 1.45 * side;
    return wing;
  });
}
