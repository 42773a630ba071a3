// The model and label of one entity. Its name is only ever assigned to textContent.
import * as THREE from "three";
import { addGroup, addShape } from "./shapes.js";
import { Track } from "./track.js";

/** @import { Position } from "./avatar.js" */
/** @typedef {{name: string, weapon?: string | null, position: Position}} Entity */

const TUNIC_COLORS = [0x3f7fc9, 0xc9483f, 0x9a5bc4, 0x2fa89a, 0xd98a2b, 0xd8649b];
const [STEEL, GOLD, LEATHER] = [0xe4ebf2, 0xe8bd5a, 0x5b3d26];
const SWING_DURATION_MS = 350;

/** A longer move between two drawings is a jump, not a step. */
const MAX_STEP_DISTANCE = 4;

/** @param {THREE.Object3D} parent @param {string} kind */
function addItem(parent, kind) {
  if (kind === "sword" || kind === "dagger") {
    const length = kind === "sword" ? 1.1 : 0.5;
    addShape(parent, "ball", GOLD, [0.14, 0.14, 0.14], [0, -0.24, 0]);
    addShape(parent, "cylinder", LEATHER, [0.08, 0.3, 0.08], [0, -0.14, 0]);
    addShape(parent, "box", GOLD, [0.44, 0.08, 0.1], [0, 0.15, 0]);
    addShape(parent, "box", STEEL, [0.15, length, 0.05], [0, 0.22, 0]);
    addShape(parent, "roof", STEEL, [0.15, 0.2, 0.05], [0, 0.22 + length, 0]);
  } else if (kind === "club") {
    addShape(parent, "cylinder", LEATHER, [0.1, 0.8, 0.1], [0, -0.15, 0]);
    addShape(parent, "rock", 0x77706a, [0.36, 0.48, 0.36], [0, 0.55, 0]);
  } else if (kind === "satchel") {
    addShape(parent, "box", 0x9a6a3a, [0.7, 0.5, 0.3], [0, 0, 0]);
    addShape(parent, "box", LEATHER, [0.74, 0.2, 0.34], [0, 0.34, 0]);
  } else {
    addShape(parent, "rock", GOLD, [0.5, 0.6, 0.5], [0, 0, 0]);
  }
}

export class Figure {
  root = new THREE.Group();
  track = new Track();
  label = document.createElement("div");
  /** @type {Entity | undefined} The latest. */
  entity;
  /** @type {Position | undefined} Where it is drawn. */
  position;
  /** The time at which it left the view, or Infinity. */
  removalTimeMs = Infinity;
  swingTimeMs = -Infinity;

  #body = addGroup(this.root, [0, 0, 0]);
  /** @type {THREE.Group[]} The left leg, right leg, right arm and left arm; none for an item. */
  #limbs = [];
  #hand = new THREE.Group();
  #name = this.label.appendChild(document.createElement("span"));
  #meter = this.label.appendChild(document.createElement("meter"));
  #walkedDistance = 0;
  #stride = 0;

  /** @param {string} id @param {Entity} entity @param {boolean} isOwn */
  constructor(id, entity, isOwn) {
    this.id = id;
    this.type = id.slice(0, id.indexOf("/"));
    this.label.className = `label ${this.type}`;
    this.#meter.hidden = true;
    this.root.userData.figure = this;
    this.root.scale.setScalar(0.01);
    if (this.type === "player" || this.type === "orc") {
      this.#addPerson(this.type === "orc");
    } else {
      addItem(this.#body, entity.name);
      this.#body.rotation.z = 0.35;
    }
    this.#body.scale.setScalar(this.type === "orc" ? 1.45 : 1.25);
    if (isOwn || this.#limbs.length === 0) {
      addShape(this.root, "cylinder", isOwn ? 0x9cc8ee : GOLD, [1.4, 0.04, 1.4], [0, 0, 0], { glows: true });
      addShape(this.root, "cylinder", 0x5d564d, [1.2, 0.06, 1.2], [0, 0, 0]);
    }
    // A click need not hit a thin blade.
    addShape(this.root, "cylinder", 0, [1.6, 2.6, 1.6], [0, 0, 0]).visible = false;
  }

  /** @param {Entity} entity @param {number} frameTimeMs */
  updateEntity(entity, frameTimeMs) {
    this.removalTimeMs = Infinity;
    if (entity === this.entity) return;
    if (this.type === "player" && entity.weapon !== this.entity?.weapon) {
      this.#hand.clear();
      if (entity.weapon) addItem(this.#hand, entity.weapon);
      this.label.dataset.weapon = entity.weapon ?? "";
    }
    if (entity.name !== this.entity?.name) this.#name.textContent = entity.name;
    this.entity = entity;
    this.track.addSample(frameTimeMs, entity.position);
  }

  /** @param {number} share of the full health */
  showHealth(share) {
    this.#meter.value = share;
    this.#meter.hidden = false;
  }

  /** @param {Position} position @param {number} nowMs @param {number} seconds since the previous call */
  animate(position, nowMs, seconds) {
    const { root } = this;
    const easing = 1 - Math.exp(-12 * seconds);
    const distance = this.position ? Math.hypot(position.x - root.position.x, position.z - root.position.z) : 0;
    if (distance > MAX_STEP_DISTANCE) root.scale.setScalar(0.01);
    this.position = position;
    root.position.set(position.x, 0, position.z);
    root.scale.setScalar(THREE.MathUtils.lerp(root.scale.x, this.removalTimeMs <= nowMs ? 0 : 1, easing));
    if (this.#limbs.length === 0) {
      this.#body.position.y = 0.8 + 0.12 * Math.sin(nowMs / 400);
      root.rotation.y = nowMs / 700;
      return;
    }
    const turn = position.heading - root.rotation.y;
    root.rotation.y += easing * Math.atan2(Math.sin(turn), Math.cos(turn));
    this.#walkedDistance += distance;
    this.#stride = THREE.MathUtils.lerp(this.#stride, distance > 0.3 * seconds ? 0.7 : 0, easing);
    const angle = this.#stride * Math.sin(2.2 * this.#walkedDistance);
    this.#limbs.forEach((limb, index) => (limb.rotation.x = index % 2 === 0 ? angle : -angle));
    this.#body.position.y = 0.08 * Math.abs(angle);
    const swing = (nowMs - this.swingTimeMs) / SWING_DURATION_MS;
    if (swing < 1) this.#limbs[2].rotation.x = -2.4 * Math.sin(Math.PI * swing);
  }

  /** @param {boolean} isOrc */
  #addPerson(isOrc) {
    const body = this.#body;
    const hash = [...this.id].reduce((sum, character) => (31 * sum + character.charCodeAt(0)) % 9973, 0);
    const skin = isOrc ? 0x6f9e3f : 0xf0c39a;
    const tunic = isOrc ? 0x6b4a32 : TUNIC_COLORS[hash % TUNIC_COLORS.length];
    const width = isOrc ? 0.74 : 0.54;
    addShape(body, "box", tunic, [width, 0.72, 0.36], [0, 0.62, 0]);
    addShape(body, "box", 0x33241a, [width + 0.03, 0.1, 0.39], [0, 0.76, 0]);
    addShape(body, "ball", skin, [0.52, 0.52, 0.52], [0, 1.32, 0.02]);
    if (!isOrc) addShape(body, "ball", LEATHER, [0.56, 0.38, 0.54], [0, 1.54, -0.05]);
    for (const side of [1, -1]) {
      addShape(body, "box", isOrc ? 0xd62f1f : 0x222222, [0.06, 0.07, 0.05], [0.1 * side, 1.56, 0.25]);
      const leg = addGroup(body, [0.15 * side, 0.64, 0]);
      addShape(leg, "box", 0x3b332c, [0.2, 0.64, 0.24], [0, -0.64, 0]);
      const arm = addGroup(body, [-(width / 2 + 0.1) * side, 1.28, 0]);
      addShape(arm, "box", isOrc ? skin : tunic, [0.18, 0.5, 0.2], [0, -0.48, 0]);
      addShape(arm, "ball", skin, [0.2, 0.2, 0.2], [0, -0.66, 0]);
      Object.assign(this.#limbs, side > 0 ? { 0: leg, 2: arm } : { 1: leg, 3: arm });
      if (isOrc) {
        addShape(body, "cone", 0xf4eedb, [0.08, 0.2, 0.08], [0.13 * side, 1.4, 0.25]);
        addShape(body, "cone", skin, [0.16, 0.3, 0.1], [0.22 * side, 1.6, 0]).rotation.z = -1.1 * side;
        addShape(body, "rock", 0x55504b, [0.4, 0.28, 0.42], [0.44 * side, 1.24, 0]);
      }
    }
    this.#hand = addGroup(this.#limbs[2], [0, -0.56, 0.04]);
    this.#hand.rotation.set(0.9, 0, 0.35);
    if (isOrc) addItem(this.#hand, "club");
  }
}
