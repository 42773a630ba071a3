// Every value from the cluster enters the page through these functions, as a text node.

/** @typedef {Node | string | number | null | undefined} Content */

const numberFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 2 });

/** @param {Content} value */
export function formatContent(value) {
  return typeof value === "number" ? numberFormat.format(value) : value || "–";
}

/**
 * @param {string} tagName
 * @param {Content[]} children
 * @param {string} [className]
 */
export function createElement(tagName, children, className) {
  const element = document.createElement(tagName);
  element.append(...children.map(formatContent));
  if (className) element.className = className;
  return element;
}

/**
 * @param {ParentNode} parent
 * @param {string} selector
 */
export function findElement(parent, selector) {
  const element = parent.querySelector(selector);
  if (!(element instanceof HTMLElement)) throw new Error(`no element matches ${selector}`);
  return element;
}

/**
 * Leaves unchanged content in place, so that a refresh keeps the selection and focus.
 *
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const current = parent.childNodes;
  if (current.length !== children.length || children.some((child, index) => !child.isEqualNode(current[index]))) {
    parent.replaceChildren(...children);
  }
}

/**
 * @param {string} page
 * @param {string} parameter
 * @param {string} text
 */
export function createPageLink(page, parameter, text = parameter) {
  const link = createElement("a", [text]);
  link.setAttribute("href", `#${page}/${encodeURIComponent(parameter)}`);
  return link;
}

/**
 * @param {Element} table
 * @param {any[]} rows
 * @param {Record<string, (row: any) => Content>} columns By heading.
 */
export function renderTable(table, rows, columns) {
  const header = createElement(
    "tr",
    Object.keys(columns).map((heading) => createElement("th", [heading])),
  );
  const body = rows.map((row) =>
    createElement(
      "tr",
      Object.values(columns).map((getCell) => createElement("td", [getCell(row)])),
    ),
  );
  updateChildren(table, rows.length > 0 ? [header, ...body] : [createElement("tr", [createElement("th", ["None"])])]);
}

/**
 * @param {Element} list
 * @param {Record<string, Content>} values By label.
 */
export function renderDescriptionList(list, values) {
  updateChildren(
    list,
    Object.entries(values).map(([label, value]) =>
      createElement("div", [createElement("dt", [label]), createElement("dd", [value])]),
    ),
  );
}

/**
 * @param {HTMLElement} form
 * @param {(fields: Record<string, string>) => void} listener
 */
export function addSubmitListener(form, listener) {
  // `detail` counts the clicks of a double click, which submits once.
  form.addEventListener("click", (event) => {
    if (event.detail > 1 && event.target instanceof HTMLButtonElement) event.preventDefault();
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const fields = [...new FormData(/** @type {HTMLFormElement} */ (form))];
    listener(Object.fromEntries(fields.map(([name, value]) => [name, String(value)])));
  });
}
