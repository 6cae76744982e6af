/** Which of a client's nodes is each database's home, so that no node has to pass a request on. */

export const ROUTE_HEADER = "Roost-Route";
const MAX_DATABASES = 100_000;
// A node that has failed us is reached through the others for this long.
const SHUNNED_MS = 60_000;

/** Only hints. Nodes are given by their place among the client's URLs, and no other is used. */
export class Routes {
  readonly #tags: (string | undefined)[];
  readonly #shunnedUntilMs: number[] = [];
  /** The least recently used come first. */
  readonly #homes = new Map<string, string | undefined>();

  constructor(nodes: number) {
    this.#tags = Array.from({ length: nodes });
  }

  /** Its home, or else a node that we have not heard from, which may turn out to be that. */
  nodeFor(database: string): number | undefined {
    const home = this.#homes.get(database);
    if (home === undefined) return undefined;
    const wanted = this.#tags.includes(home) ? home : undefined;
    const node = this.#tags.findIndex(
      (tag, at) => tag === wanted && performance.now() >= (this.#shunnedUntilMs[at] ?? 0),
    );
    return node < 0 ? undefined : node;
  }

  handleReply(database: string, node: number, route: string): void {
    const [tag, home] = route.split(" ");
    this.#tags[node] = tag;
    this.#homes.delete(database);
    this.#homes.set(database, home);
    if (this.#homes.size <= MAX_DATABASES) return;
    // Half go at once, since a Map is slow to find its first key after many deletions.
    for (const old of [...this.#homes.keys()].slice(0, MAX_DATABASES / 2)) this.#homes.delete(old);
  }

  handleFailure(node: number): void {
    this.#shunnedUntilMs[node] = performance.now() + SHUNNED_MS;
  }
}
