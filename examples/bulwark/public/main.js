// Connects the page to a session. Text from the server is only ever assigned to textContent.
import { clearCurrentName, getCurrentName, openAccount } from "./accounts.js";
import { runCommand } from "./commands.js";
import { RoomView } from "./room-view.js";
import { Session } from "./session.js";
import { describeError, describeEvent, describeRoom, describeStatus } from "./text.js";

/** @typedef {import("./session.js").Account} Account */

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

/** @type {Session | undefined} Set from the start of a login until its failure. */
let currentSession;
/** @type {import("./world/world.js").World | undefined} */
let currentWorld;
let currentToken = "";
let refusedToken = "";

/** @param {any} error */
function showError(error) {
  if (error.code === "unauthenticated") showLoginError(error);
  else appendLog(describeError(error), "error");
}

/** @param {any} error */
function showLoginError(error) {
  if (error.code === "unauthenticated") refusedToken = currentToken;
  currentSession?.close();
  currentWorld?.close();
  currentSession = currentWorld = undefined;
  getElement("connection").textContent = "";
  getElement("login-error").textContent = describeError(error);
  showScreen("login");
}

/** @param {"login" | "game"} screen */
function showScreen(screen) {
  getElement("login").hidden = screen !== "login";
  getElement("game").hidden = getElement("switch-character").hidden = screen !== "game";
  getElement("login-fields").removeAttribute("disabled");
  getElement(screen === "login" ? "name" : "command").focus();
}

let lastCommand = Promise.resolve();

/**
 * Runs commands in the order typed, so that each sees the effect of the one before.
 *
 * @param {Session} session
 * @param {string} line
 * @returns {Promise<void>} resolves when the command has ended, with or without success
 */
function submitCommand(session, line) {
  appendLog(`> ${line}`, "echo");
  lastCommand = lastCommand.then(async () => {
    const text = await runCommand(session, line).catch(showError);
    if (text) appendLog(text);
  });
  return lastCommand;
}

/** @param {Session} session */
function drawExits(session) {
  const buttons = session.room.exits.map((direction) => {
    const button = document.createElement("button");
    button.textContent = `go ${direction}`;
    // `detail` counts the clicks of a double click.
    button.addEventListener("click", ({ detail }) => detail <= 1 && submitCommand(session, `go ${direction}`));
    return button;
  });
  getElement("exits").replaceChildren(...buttons);
}

const view = new RoomView(getElement("room"), (line) => currentSession && submitCommand(currentSession, line));

/** @param {Account} account */
async function startGame(account) {
  /** @param {string} id @returns {string} */
  const getName = (id) => session.room.occupants.find((occupant) => occupant.id === id)?.name ?? "Someone";
  /** @type {Session} */
  const session = new Session(account, {
    onRefresh() {
      if (getElement("room-name").textContent !== session.room.name) drawExits(session);
      getElement("room-name").textContent = session.room.name;
      view.drawRoom(session.room, account.player);
    },
    onSheet(status) {
      getElement("status").textContent = describeStatus(status);
    },
    onEvent(name, data) {
      if (name === "moved") view.moveMarker(data);
      if (name === "hit") currentWorld?.showHit(data);
      if (data.id === account.player && (name === "entered" || name === "left")) return;
      const line = describeEvent(name, data, getName);
      if (line) appendLog(...line);
    },
    onConnection({ connected, url }) {
      getElement("connection").textContent = connected ? `Connected to ${new URL(url).host}` : "Reconnecting…";
    },
    onError: showError,
  });

  currentSession = session;
  currentToken = account.token;
  getElement("log").replaceChildren();
  await session.joinGame(account.name);
  showScreen("game");
  appendLog(describeRoom(session.room));
  appendLog("Type help for the commands. Walk with the arrow keys, or click on the ground, an item or an orc.", "echo");
  await showWorld(session, account.player);
}

/** The text game works without WebGL, and does not wait for three.js. @param {Session} session @param {string} playerId */
async function showWorld(session, playerId) {
  try {
    const { World } = await import("./world/world.js");
    if (currentSession !== session) return;
    currentWorld = new World(getElement("scene"), session, playerId, (line) => submitCommand(session, line));
    await currentWorld.watchEntities(showError);
  } catch (error) {
    appendLog(`The 3D view is not available. ${describeError(error)}`, "error");
  }
}

/** @param {string} inputId @param {(text: string) => void} onSubmit */
function handleInput(inputId, onSubmit) {
  const input = /** @type {HTMLInputElement} */ (getElement(inputId));
  input.form?.addEventListener("submit", (event) => {
    event.preventDefault();
    const text = input.value.trim();
    input.value = "";
    if (text) onSubmit(text);
  });
}

/** @param {string} name */
function logIn(name) {
  /** @type {HTMLInputElement} */ (getElement("name")).value = name;
  getElement("login-fields").setAttribute("disabled", "");
  getElement("login-error").textContent = "";
  getElement("connection").textContent = "Connecting…";
  openAccount(name, refusedToken).then(startGame).catch(showLoginError);
}

handleInput("name", logIn);
handleInput("command", (line) => currentSession && submitCommand(currentSession, line));
// A click on these must not take the focus from the command field.
getElement("stage").addEventListener("mousedown", (event) => event.preventDefault());
getElement("switch-character").addEventListener("click", () => {
  clearCurrentName();
  location.reload();
});
if (getCurrentName()) logIn(getCurrentName());
