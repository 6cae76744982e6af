// Everything on the page is built here. Names and results are hostile, so strings only ever become
// text, and the Content-Security-Policy makes any attempt to parse one as markup throw.

export const $ = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function button(label, onclick, attributes = {}) {
  return Object.assign(html("button", { type: "button", class: "quiet", ...attributes }, label), { onclick });
}

export const databaseLink = (name) => html("a", { href: `#db/${encodeURIComponent(name)}` }, name);

export function facts(pairs) {
  return html("dl", {}, pairs.flatMap(([label, value]) => [html("dt", {}, label), html("dd", {}, value)]));
}

/** Replaces what an element says. `kind` is "faint", "good" or "bad". */
export function say(id, kind, ...words) {
  $(id).replaceChildren(html("span", { class: kind }, words));
}

/** Shows an error above the page, or takes it away. */
export function showTrouble(error) {
  $("trouble").hidden = !error;
  $("trouble").textContent = error?.message ?? "";
}
