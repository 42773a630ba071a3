import { findElement } from "./dom.js";

const REQUEST_TIMEOUT_MS = 15_000;

/** The page being shown. Its requests and timers end when it is closed. */
export class Page {
  #lifetime = new AbortController();
  #root = document.createElement("main");
  /** @type {Map<string, string>} The current error of each data source. */
  #errors = new Map();

  /**
   * @param {string} name
   * @param {string} token
   */
  constructor(name, token) {
    this.token = token;
    this.signal = this.#lifetime.signal;
    const template = /** @type {HTMLTemplateElement} */ (findElement(document, `#${name}-page`));
    this.#root.append(template.content.cloneNode(true));
    findElement(document, "main").replaceWith(this.#root);
    this.#renderErrors();
  }

  /** @param {string} selector */
  findElement(selector) {
    return findElement(this.#root, selector);
  }

  /**
   * Passes the JSON at `path` to `render`, repeatedly while the tab is visible.
   *
   * @param {string} path
   * @param {number} intervalMs
   * @param {(body: any) => void} render
   * @param {() => void} [onFailure]
   */
  async pollJson(path, intervalMs, render, onFailure) {
    while (!this.signal.aborted) {
      let textLength = 0;
      try {
        if (!document.hidden) {
          const text = await this.#fetchText(path);
          textLength = text.length;
          render(JSON.parse(text));
          this.setError(path, undefined);
        }
      } catch (error) {
        this.setError(path, error);
        if (!this.signal.aborted) onFailure?.();
      }
      // At most 100 kB a second, so that watching a large object does not load its worker.
      await new Promise((resolve) => setTimeout(resolve, Math.max(intervalMs, textLength / 100)));
    }
  }

  /**
   * @param {string} source
   * @param {unknown} error Undefined clears the source's error.
   */
  setError(source, error) {
    if (error === undefined) this.#errors.delete(source);
    else this.#errors.set(source, error instanceof Error ? error.message : String(error));
    if (!this.signal.aborted) this.#renderErrors();
  }

  close() {
    this.#lifetime.abort();
  }

  /** @param {string} path */
  async #fetchText(path) {
    const response = await fetch(path, {
      headers: { Authorization: `Bearer ${this.token}` },
      signal: AbortSignal.any([this.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
    }).catch((cause) => {
      throw new Error(
        `${location.host} does not answer, so this page is out of date. Every worker serves the console.`,
        { cause },
      );
    });
    if (response.ok) return response.text();
    const { code, detail } = await response.json();
    const advice = response.status === 401 || response.status === 403 ? ". Sign out and enter an admin token." : "";
    throw new Error(`${code}: ${detail}${advice}`);
  }

  #renderErrors() {
    const banner = findElement(document, "#error");
    banner.textContent = [...new Set(this.#errors.values())].join("; ");
    banner.hidden = this.#errors.size === 0;
  }
}
