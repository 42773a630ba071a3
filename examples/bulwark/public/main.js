// Connects the page to a session. Text from the server is only ever assigned to textContent.
import { runCommand } from "./commands.js";
import { RoomView } from "./room-view.js";
import { Session } from "./session.js";
import { describeError, describeEvent, describeRoom, describeStatus } from "./text.js";

/** @typedef {import("./session.js").Account} Account */

const ACCOUNT_KEY = "bulwark-account";
const MAX_LOG_LINE_COUNT = 300;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} text @param {string} [style] */
function appendLog(text, style = "") {
  const log = getElement("log");
  const line = log.appendChild(document.createElement("p"));
  line.textContent = text;
  line.className = style;
  if (log.childElementCount > MAX_LOG_LINE_COUNT) log.firstElementChild?.remove();
  log.scrollTop = log.scrollHeight;
}

/** @param {unknown} error */
function showError(error) {
  appendLog(describeError(error), "error");
}

let lastCommand = Promise.resolve();

/**
 * Runs commands in the order typed, so that each sees the effect of the one before.
 *
 * @param {Session} session
 * @param {string} line
 */
function submitCommand(session, line) {
  appendLog(`> ${line}`, "echo");
  lastCommand = lastCommand.then(async () => {
    const text = await runCommand(session, line).catch(showError);
    if (text) appendLog(text);
  });
}

/** @param {Session} session */
function drawExits(session) {
  const buttons = session.room.exits.map((direction) => {
    const button = document.createElement("button");
    button.textContent = `go ${direction}`;
    button.addEventListener("click", () => submitCommand(session, `go ${direction}`));
    return button;
  });
  getElement("exits").replaceChildren(...buttons);
}

/** @param {Account} account */
async function startGame(account) {
  const view = new RoomView(getElement("room"), account.player, (line) => submitCommand(session, line));
  /** @param {string} id @returns {string} */
  const getName = (id) => session.room.occupants.find((occupant) => occupant.id === id)?.name ?? "Someone";
  /** @type {Session} */
  const session = new Session(account, {
    onRefresh() {
      if (getElement("room-name").textContent !== session.room.name) drawExits(session);
      getElement("room-name").textContent = session.room.name;
      getElement("status").textContent = describeStatus(session.status);
      view.drawRoom(session.room);
    },
    onRoomEvent(name, data) {
      if (name === "moved") view.moveMarker(data);
      if (name === "hit") view.showHealth(data);
      if (data.id === account.player && (name === "entered" || name === "left")) return;
      const line = describeEvent(name, data, getName);
      if (line) appendLog(...line);
    },
    onConnection({ connected, url }) {
      getElement("connection").textContent = connected ? `Connected to ${new URL(url).host}` : "Reconnecting…";
    },
    onError: showError,
  });

  await session.callPlayer("join", { name: account.name });
  sessionStorage.setItem(ACCOUNT_KEY, JSON.stringify(account));
  addEventListener("pagehide", () => session.callObject(account.player, "quit"));
  getElement("login").hidden = true;
  getElement("game").hidden = false;
  appendLog(describeRoom(session.room));
  appendLog("Type help for the commands, or click on the map.", "echo");
  handleInput("command", (line) => submitCommand(session, line));
}

/** @param {string} inputId @param {(text: string) => void} onSubmit */
function handleInput(inputId, onSubmit) {
  const input = /** @type {HTMLInputElement} */ (getElement(inputId));
  input.form?.addEventListener("submit", (event) => {
    event.preventDefault();
    if (input.value.trim()) onSubmit(input.value);
    input.value = "";
  });
  input.focus();
}

/** Gets a guest account. In production, the studio's login server issues the token. @param {string} name */
async function logIn(name) {
  const response = await fetch("/guest-token");
  if (!response.ok) throw new Error(`Login failed with status ${response.status}.`);
  await startGame({ ...(await response.json()), name });
}

/** @param {unknown} error */
function showLoginError(error) {
  sessionStorage.removeItem(ACCOUNT_KEY);
  getElement("login-error").textContent = describeError(error);
}

handleInput("name", (name) => logIn(name).catch(showLoginError));
const savedAccount = sessionStorage.getItem(ACCOUNT_KEY);
if (savedAccount) startGame(JSON.parse(savedAccount)).catch(showLoginError);
