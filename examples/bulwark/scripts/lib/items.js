// An item's key is its kind and a serial number, as in "item/iron-sword-17". Lists of items can
// therefore be shown and searched without activating the items.

/** @param {string} item an item or bag ID @returns {string} its kind, such as "iron-sword" */
export function getKind(item) {
  return item.slice(item.indexOf("/") + 1, item.lastIndexOf("-"));
}

/**
 * @param {number} amount
 * @param {string} from
 * @param {string} to
 * @param {{name: string, item: string} | null} notice the event that tells a receiving player the cause
 */
export function createPayment(amount, from, to, notice = null) {
  return { currency: "gold", amount, from, to, data: notice };
}
