// Chooses the page, and keeps the fleet's fresh for as long as somebody is looking at it.

import { askForToken } from "./api.js";
import { openDatabase } from "./database.js";
import { $, showTrouble } from "./dom.js";
import { refreshFleet } from "./fleet.js";

const REFRESH_MS = 2000;

let isRefreshing = false;

async function refresh() {
  if (isRefreshing || document.hidden || $("fleet").hidden) return;
  isRefreshing = true;
  const error = await refreshFleet().catch((error) => error);
  isRefreshing = false;
  showTrouble($("fleet").hidden ? null : error);
  $("fleet").classList.toggle("stale", Boolean(error));
  if (error) $("health").replaceChildren();
}

function navigate() {
  const name = location.hash.match(/^#db\/(.*)/)?.[1];
  const isFleet = name == null;
  $("fleet").hidden = $("health").hidden = !isFleet;
  $("database").hidden = isFleet;
  $("to-fleet").ariaCurrent = isFleet;
  $("to-database").ariaCurrent = !isFleet;
  showTrouble(null);
  if (isFleet) refresh();
  else openDatabase(name);
}

const root = document.documentElement;
root.dataset.theme = localStorage.theme ?? "";
$("theme").onclick = () => {
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  const chosen = (root.dataset.theme || system) === "dark" ? "light" : "dark";
  localStorage.theme = root.dataset.theme = chosen === system ? "" : chosen;
};
$("change-token").onclick = () => {
  delete sessionStorage.token;
  askForToken().then(navigate);
};

addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", refresh);
setInterval(refresh, REFRESH_MS);
navigate();
