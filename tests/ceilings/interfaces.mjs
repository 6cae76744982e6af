// The clients of interfaces.py.
import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import https from "node:https";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [port, databases, rate, seconds] = process.argv.slice(3).map(Number);
const { BYTES = 500, CREATE, TLS, TOKEN } = process.env;
const address = `${TLS ? "s" : ""}://127.0.0.1:${port}`;
const headers = TOKEN ? { authorization: `Bearer ${TOKEN}` } : {};
const path = (db) => `/db/d${db}/v3/pipeline`;
const pipeline = (stmt) => JSON.stringify({ baton: null, requests: [{ type: "execute", stmt }, { type: "close" }] });

/** Returns a function that sends a request on the database's socket, and resolves to its answer. */
async function openSocket(db) {
  const [socket, waiting] = [new WebSocket(`ws${address}/db/d${db}/`, "hrana3"), new Map()];
  await once(socket, "open");
  socket.send(JSON.stringify({ type: "hello", jwt: TOKEN }));
  socket.onmessage = ({ data }) => {
    const answer = JSON.parse(data);
    waiting.get(answer.request_id)?.(answer);
  };
  return (request) =>
    new Promise((resolve) => {
      socket.send(JSON.stringify({ type: "request", request_id: waiting.size, request }));
      waiting.set(waiting.size, resolve);
    });
}

/** Each returns a function that runs a statement on a database. */
const interfaces = {
  http1() {
    const library = TLS ? https : http;
    // With no limit, a slow handshake has more connections opened, until the client is too busy to finish any.
    const agent = new library.Agent({ keepAlive: true, maxSockets: rate / 3, maxFreeSockets: Infinity });
    return async (db, stmt) => {
      const [reply] = await once(library.request(`http${address}${path(db)}`, { method: "POST", agent, headers }).end(pipeline(stmt)), "response");
      return (await json(reply)).results[0];
    };
  },
  http2() {
    const session = http2.connect(`http${address}`);
    return async (db, stmt) => (await json(session.request({ ":method": "POST", ":path": path(db), ...headers }).end(pipeline(stmt)))).results[0];
  },
  async socket() {
    const sockets = await Promise.all(Array.from({ length: databases }, (_, db) => openSocket(db)));
    let streams = 0;
    return async (db, stmt) => {
      const stream_id = streams++;
      const requests = [{ type: "open_stream" }, { type: "execute", stmt }, { type: "close_stream" }];
      return (await Promise.all(requests.map((request) => sockets[db]({ ...request, stream_id }))))[1];
    };
  },
};

async function request(isRead) {
  const args = [{ type: "text", value: randomBytes(BYTES / 2).toString("hex") }];
  const stmt = isRead ? { sql: "SELECT x FROM t ORDER BY id DESC LIMIT 1" } : { sql: "INSERT INTO t (x) VALUES (?)", args };
  const { response, error } = await run(randomInt(databases), stmt);
  assert.ifError(error);
  assert(isRead ? response.result.rows[0][0].value.length === Number(BYTES) : response.result.affected_row_count === 1);
}

const run = await interfaces[process.argv[2]]();
async function create(db) {
  for (const sql of ["CREATE TABLE t (id INTEGER PRIMARY KEY, x)", `INSERT INTO t (x) VALUES (hex(zeroblob(${BYTES / 2})))`]) {
    assert.ifError((await run(db, { sql })).error);
  }
}
await Promise.all(Array.from({ length: CREATE ? databases : 0 }, (_, db) => create(db)));
const [began, sent] = [performance.now(), []];
while (sent.length < rate * seconds) {
  if (sent.length > ((performance.now() - began) * rate) / 1000) await sleep(1);
  sent.push(request(sent.length % 4 === 3));
}
await Promise.all(sent);
process.exit();
