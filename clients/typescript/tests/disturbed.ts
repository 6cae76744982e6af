// A saver that lets a test act before each of its saves.

import { RoostSaver } from "../src/langgraph/index.js";

export class Death extends Error {}

/** Makes its saves one at a time, so that an event can come between any two. */
export class Disturbed extends RoostSaver {
  isUpdating = false;
  begun = 0;
  ended = 0;
  durable = "";
  before = async (_save: number) => {};
  #last: Promise<unknown> = Promise.resolve();

  override put(...args: Parameters<RoostSaver["put"]>) {
    return this.#saving(args[1].channel_values, () => super.put(...args));
  }

  override putWrites(...args: Parameters<RoostSaver["putWrites"]>) {
    // An update's writes are saved with its checkpoint.
    if (this.isUpdating) return super.putWrites(...args);
    return this.#saving(args[1], () => super.putWrites(...args));
  }

  #saving<T>(saved: unknown, save: () => Promise<T>) {
    const inTurn = async () => {
      await this.before(this.begun++);
      const result = await save();
      this.durable += JSON.stringify(saved);
      this.ended++;
      return result;
    };
    const saving = this.#last.then(inTurn, inTurn);
    this.#last = saving;
    return saving;
  }
}
