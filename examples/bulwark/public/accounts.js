// The characters of this browser. An account is saved before its first call, and no failure deletes it.

/** @typedef {import("./session.js").Account} Account */

const ACCOUNT_KEY_PREFIX = "bulwark-account:";
const CURRENT_NAME_KEY = "bulwark-name";

/** Returns the name of this tab's character, or in a new tab, of the one that was played last. */
export function getCurrentName() {
  return sessionStorage.getItem(CURRENT_NAME_KEY) ?? localStorage.getItem(CURRENT_NAME_KEY) ?? "";
}

export function clearCurrentName() {
  sessionStorage.setItem(CURRENT_NAME_KEY, "");
}

/**
 * Returns the saved account of `name`, or else a new guest account. In production, the studio's
 * login server issues and renews the token.
 *
 * @param {string} name
 * @param {string} refusedToken an account with this token is replaced
 * @returns {Promise<Account>}
 */
export async function openAccount(name, refusedToken) {
  const key = ACCOUNT_KEY_PREFIX + name.toLowerCase();
  // Another tab may be creating the same account.
  const account = await navigator.locks.request(key, async () => {
    const saved = JSON.parse(localStorage.getItem(key) ?? "null");
    if (saved && saved.token !== refusedToken) return saved;
    const response = await fetch("/guest-token").catch(() => undefined);
    if (!response?.ok) throw new Error("The login server does not answer. Try again in a moment.");
    const created = { ...(await response.json()), name };
    localStorage.setItem(key, JSON.stringify(created));
    return created;
  });
  for (const storage of [sessionStorage, localStorage]) storage.setItem(CURRENT_NAME_KEY, name);
  return account;
}
