// Draws the map of a room from the saved positions of its occupants.
import { getItemName } from "./text.js";

const GRID_SIZE = 12;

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
  drawRoom({ occupants, itemTiles }, playerId) {
    const items = Object.entries(itemTiles).map(([id, tile]) => ({ id, name: getItemName(id), ...tile }));
    const entries = [...items, ...occupants];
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
    marker.appendChild(document.createElement("span")).textContent = name;
    this.#markers.set(id, this.#element.appendChild(marker));
  }
}
