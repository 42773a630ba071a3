import { showCalls, showTrace } from "./call-pages.js";
import { openObjectList, showObjects, showOverview, showScripts } from "./cluster-pages.js";
import { addSubmitListener, findElement } from "./dom.js";
import { showFind } from "./find-page.js";
import { showObject } from "./object-page.js";
import { Page } from "./page.js";

const TOKEN_KEY = "leasehold.adminToken";

/** @type {Record<string, (page: Page, parameter: string) => void>} */
const PAGES = {
  overview: showOverview,
  scripts: showScripts,
  calls: showCalls,
  trace: showTrace,
  objects: showObjects,
  object: showObject,
  find: showFind,
};

/** @type {Page | undefined} */
let currentPage;

/** Shows `#page/parameter`. `#token=TOKEN` signs in; a fragment is never sent to a server. */
function showCurrentLocation() {
  if (location.hash.startsWith("#token=")) {
    sessionStorage.setItem(TOKEN_KEY, location.hash.slice("#token=".length));
    history.replaceState(null, "", "#overview");
  }
  const token = sessionStorage.getItem(TOKEN_KEY);
  currentPage?.close();
  findElement(document, "nav").hidden = token === null;
  if (token === null) {
    currentPage = new Page("sign-in", "");
    addSubmitListener(currentPage.findElement("form"), (fields) => {
      sessionStorage.setItem(TOKEN_KEY, fields.token.trim());
      showCurrentLocation();
    });
    return;
  }
  const [requestedName, ...segments] = location.hash.slice(1).split("/");
  const name = Object.hasOwn(PAGES, requestedName) ? requestedName : "overview";
  currentPage = new Page(name, token);
  PAGES[name](currentPage, decodeURIComponent(segments.join("/")));
}

addSubmitListener(findElement(document, "#open-object"), ({ object }) => {
  const objectId = object.trim();
  if (/^[^/]+\/[^/]+$/.test(objectId)) location.hash = `#object/${encodeURIComponent(objectId)}`;
  else openObjectList(objectId);
});
findElement(document, "#sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  showCurrentLocation();
});
addEventListener("hashchange", showCurrentLocation);
showCurrentLocation();
