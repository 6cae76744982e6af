// What became of the latest change to each database. It is kept by name, so that it is never shown
// under another database, and is still there for someone who has left its page and come back.

import { say } from "./dom.js";

export class Outcomes {
  #id;
  #setBusy;
  #byName = new Map();
  #shown = null;

  /** `id` is the element that tells them. `setBusy` is told whether the open database has a change under way. */
  constructor(id, setBusy) {
    this.#id = id;
    this.#setBusy = setBusy;
  }

  open(name) {
    this.#shown = name;
    const { kind = "faint", words = [], isBusy = false } = this.#byName.get(name) ?? {};
    say(this.#id, kind, ...words);
    this.#setBusy(isBusy);
  }

  begin(name, ...words) {
    this.#set(name, { words, isBusy: true });
  }

  end(name, kind, ...words) {
    this.#set(name, { kind, words });
  }

  #set(name, outcome) {
    this.#byName.set(name, outcome);
    if (name === this.#shown) this.open(name);
  }
}
