// The 3D view. One watch of a spatial view supplies every entity in sight, in whichever room it is,
// and follows the player from room to room and through the failure of a worker.
import * as THREE from "three";
import { Avatar } from "./avatar.js";
import { Figure } from "./figure.js";
import { ROOM_SIZE } from "./layout.js";
import { addScenery } from "./scenery.js";
import { Stage } from "./stage.js";
import { FrameClock } from "./track.js";

/** @import { Entity } from "./figure.js" */

const GATE = "door/gate-1";
const FADE_DURATION_MS = 500;

export class World {
  /** @type {Map<string, Figure>} */
  #figures = new Map();
  #clock = new FrameClock();
  #listeners = new AbortController();
  /** @type {THREE.Vector3 | undefined} */
  #focus;
  #previousTimeMs = 0;
  #element;
  #session;
  #playerId;
  #stage;
  #gateWings;
  #avatar;

  /**
   * @param {HTMLElement} element
   * @param {import("../session.js").Session} session
   * @param {string} playerId
   * @param {(line: string) => Promise<void>} runCommand
   */
  constructor(element, session, playerId, runCommand) {
    const { signal } = this.#listeners;
    this.#element = element;
    this.#session = session;
    this.#playerId = playerId;
    this.#stage = new Stage(element);
    this.#gateWings = addScenery(this.#stage.scene);
    this.#avatar = new Avatar(session, runCommand, signal);
    element.addEventListener("click", (event) => (this.#avatar.goal = this.#findGoal(event)), { signal });
    /** @param {MouseEvent} event */
    const updateCursor = (event) => (element.style.cursor = this.#findGoal(event)?.command ? "pointer" : "");
    element.addEventListener("mousemove", updateCursor, { signal });
    requestAnimationFrame((nowMs) => this.#animate(nowMs));
  }

  /** @param {(error: unknown) => void} onError */
  async watchEntities(onError) {
    /** @type {import("/client/index.js").WatchOptions<Record<string, Entity>>} */
    const options = { onChange: (entities, _patch, timeMs) => this.#updateFigures(entities, timeMs), onError };
    await this.#session.watchView(this.#session.status.room, "nearby", {}, options);
    /** @param {boolean} isOpen */
    const onChange = (isOpen) => (this.#avatar.isGateOpen = isOpen);
    await this.#session.watchView(GATE, "isOpen", {}, { onChange, onError });
  }

  /** @param {{id: string, attacker: string, health: number, maxHealth: number}} hit */
  showHit({ id, attacker, health, maxHealth }) {
    this.#figures.get(id)?.showHealth(health / maxHealth);
    const figure = this.#figures.get(attacker);
    if (figure) figure.swingTimeMs = performance.now();
  }

  /** The watches end with the session. */
  close() {
    this.#listeners.abort();
    this.#stage.close();
  }

  /** @param {Record<string, Entity>} entities @param {number} frameTimeMs */
  #updateFigures(entities, frameTimeMs) {
    this.#clock.observeFrame(frameTimeMs);
    for (const [id, entity] of Object.entries(entities)) {
      let figure = this.#figures.get(id);
      if (!figure) {
        figure = new Figure(id, entity, id === this.#playerId);
        figure.label.hidden = true;
        this.#figures.set(id, figure);
        this.#stage.scene.add(figure.root);
        this.#element.append(figure.label);
      }
      figure.updateEntity(entity, frameTimeMs);
    }
    // The view is empty while no room has the player, as for a moment after a failure.
    if (!Object.hasOwn(entities, this.#playerId)) return;
    for (const [id, figure] of this.#figures) {
      if (!Object.hasOwn(entities, id)) figure.removalTimeMs = Math.min(figure.removalTimeMs, performance.now());
    }
  }

  /** @param {MouseEvent} event @returns {import("./avatar.js").Goal | undefined} */
  #findGoal(event) {
    const figures = [...this.#figures.values()].filter(({ type }) => type !== "player");
    const wings = this.#avatar.isGateOpen ? [] : this.#gateWings;
    const { object, point } = this.#stage.pickTarget(event, [...figures.map(({ root }) => root), ...wings]);
    /** @type {Figure | undefined} */
    const figure = object?.userData.figure;
    if (figure) {
      const getPoint = () => (figure.removalTimeMs === Infinity ? figure.position : undefined);
      const [verb, range] = figure.type === "orc" ? ["attack", 2.2] : ["take", 1.2];
      return { getPoint, range, command: `${verb} ${figure.entity?.name}` };
    } else if (object) {
      const direction = this.#session.room.exits.includes("north") ? "north" : "south";
      const gate = { x: ROOM_SIZE / 2, z: direction === "north" ? 1 : -1 };
      return { getPoint: () => gate, range: 2, command: `open ${direction}` };
    }
    return point ? { getPoint: () => point, range: 0.05 } : undefined;
  }

  /** @param {number} nowMs */
  #animate(nowMs) {
    if (this.#listeners.signal.aborted) return;
    requestAnimationFrame((timeMs) => this.#animate(timeMs));
    const seconds = Math.min(0.25, (nowMs - this.#previousTimeMs) / 1000);
    const easing = 1 - Math.exp(-6 * seconds);
    this.#previousTimeMs = nowMs;
    const own = this.#figures.get(this.#playerId);
    if (!own || seconds <= 0) return;
    if (own.position) this.#avatar.advance(nowMs, seconds, own.position, own.entity?.position);
    const displayTimeMs = this.#clock.getDisplayTimeMs();
    for (const [id, figure] of this.#figures) {
      const predicted = figure === own ? this.#avatar.position : undefined;
      figure.animate(predicted ?? figure.track.getPosition(displayTimeMs), nowMs, seconds);
      if (nowMs - figure.removalTimeMs > FADE_DURATION_MS) {
        figure.root.removeFromParent();
        figure.label.remove();
        this.#figures.delete(id);
      }
    }
    for (const { rotation, userData } of this.#gateWings) {
      rotation.y = THREE.MathUtils.lerp(rotation.y, this.#avatar.isGateOpen ? userData.openRotation : 0, easing);
    }
    this.#focus = this.#focus?.lerp(own.root.position, easing) ?? own.root.position.clone();
    if (!this.#stage.tryDrawScene(this.#focus)) return;
    for (const { label, root, type } of this.#figures.values()) {
      this.#stage.positionLabel(label, root.position.clone().setY(type === "orc" ? 2.9 : 2.5));
    }
  }
}
