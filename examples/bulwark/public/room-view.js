// Draws a room from the positions of its occupants.
import { getItemName } from "./text.js";

const GRID_SIZE = 12;

/** Items have no saved position, so every client derives the same one from the ID. @param {string} id */
function placeItem(id) {
  let hash = 0;
  for (const character of id) hash = (hash * 31 + character.charCodeAt(0)) % 9973;
  const innerSize = GRID_SIZE - 2;
  const x = 1 + (hash % innerSize);
  const y = 1 + (Math.floor(hash / innerSize) % innerSize);
  return { id, name: getItemName(id), x, y };
}

export class RoomView {
  /** @type {Map<string, HTMLElement>} */
  #markers = new Map();
  #element;

  /**
   * @param {HTMLElement} element
   * @param {(line: string) => void} onCommand gets the text command for a click
   */
  constructor(element, onCommand) {
    this.#element = element;
    element.addEventListener("click", ({ target, clientX, clientY }) => {
      const { left, top, width, height } = element.getBoundingClientRect();
      const x = Math.floor(((clientX - left) / width) * GRID_SIZE);
      const y = Math.floor(((clientY - top) / height) * GRID_SIZE);
      onCommand(/** @type {HTMLElement} */ (target).dataset.command ?? `walk ${x} ${y}`);
    });
  }

  /** @param {import("./session.js").Room} room @param {string} playerId */
  drawRoom({ occupants, items }, playerId) {
    const entries = [...items.map(placeItem), ...occupants];
    for (const [id, marker] of this.#markers) {
      if (!entries.some((entry) => entry.id === id)) {
        marker.remove();
        this.#markers.delete(id);
      }
    }
    for (const entry of entries) {
      if (!this.#markers.has(entry.id)) this.#addMarker(entry, playerId);
      this.moveMarker(entry);
    }
  }

  /** @param {{id: string, x: number, y: number}} position */
  moveMarker({ id, x, y }) {
    const style = this.#markers.get(id)?.style;
    if (!style) return;
    style.left = `${(100 * x) / GRID_SIZE}%`;
    style.top = `${(100 * y) / GRID_SIZE}%`;
  }

  /** @param {{id: string, health: number, maxHealth: number}} hit */
  showHealth({ id, health, maxHealth }) {
    const meter = this.#markers.get(id)?.querySelector("meter");
    if (!meter) return;
    meter.value = health / maxHealth;
    meter.hidden = false;
  }

  /** @param {{id: string, name: string}} entry @param {string} playerId */
  #addMarker({ id, name }, playerId) {
    const marker = document.createElement("div");
    if (id.startsWith("player/")) {
      marker.className = id === playerId ? "marker player self" : "marker player";
    } else {
      const isOrc = id.startsWith("orc/");
      marker.className = isOrc ? "marker orc" : "marker item";
      marker.dataset.command = `${isOrc ? "attack" : "take"} ${name}`;
    }
    marker.appendChild(document.createElement("meter")).hidden = true;
    marker.appendChild(document.createElement("span")).textContent = name;
    this.#markers.set(id, this.#element.appendChild(marker));
  }
}
