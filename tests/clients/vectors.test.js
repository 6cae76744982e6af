// The vector stores of Mastra and LangChain, against a real fleet.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { LibSQLVectorStore } from "@langchain/community/vectorstores/libsql";
import { createClient } from "@libsql/client";
import { LibSQLVector } from "@mastra/libsql";

import { startFleet } from "./fleet.js";

const fleet = await startFleet({ size: 1 });
after(() => fleet.stop());

/** The database, a fork of it, and an import of its export. */
async function withCopies(name) {
  const body = JSON.stringify({ to: `${name}-fork` });
  assert.ok((await fetch(`${fleet.url(name)}fork`, { method: "POST", body })).ok);
  const file = await (await fetch(`${fleet.url(name)}file`)).arrayBuffer();
  assert.ok((await fetch(`${fleet.url(`${name}-import`)}file`, { method: "PUT", body: file })).ok);
  return [name, `${name}-fork`, `${name}-import`];
}

test("Mastra's LibSQLVector stores, filters and finds", async () => {
  const open = (name) => new LibSQLVector({ connectionUrl: fleet.url(name) });
  const [store, indexName] = [open("mastra"), "memories"];
  await store.createIndex({ indexName, dimension: 3 });
  await store.upsert({
    indexName,
    ids: ["a", "b", "c", "d"],
    vectors: [[1, 0, 0], [0, 1, 0], [0, 0, 1], [1, 0.1, 0]],
    metadata: [{ kind: "x" }, { kind: "y" }, { kind: "y" }, { kind: "y" }],
  });
  await store.updateVector({ indexName, id: "c", update: { vector: [0.7, 0.7, 0] } });
  await store.deleteVector({ indexName, id: "d" });
  await assert.rejects(store.upsert({ indexName, vectors: [[1, 2]] }), /expects 3 dimensions but got 2/);

  for (const copy of (await withCopies("mastra")).map(open)) {
    const query = { indexName, queryVector: [1, 0, 0], includeVector: true };
    assert.deepEqual((await copy.query(query)).map((found) => found.id), ["a", "c", "b"]);
    const [best] = await copy.query({ ...query, filter: { kind: "y" } });
    assert.deepEqual([best.vector, best.score.toFixed(4)], [[0.7, 0.7, 0], "0.7071"]);
    assert.deepEqual(await copy.describeIndex({ indexName }), { dimension: 3, count: 3, metric: "cosine" });
  }
  await store.deleteIndex({ indexName });
  assert.deepEqual(await store.listIndexes(), []);
});

test("LangChain's LibSQLVectorStore stores, filters and finds", async () => {
  const embedQuery = async (text) => ({ cat: [1, 0], kitten: [0.9, 0.1], lion: [0.8, 0.3], car: [0, 1] })[text];
  const embeddings = { embedQuery, embedDocuments: (texts) => Promise.all(texts.map(embedQuery)) };
  const open = (name) => new LibSQLVectorStore(embeddings, { db: createClient({ url: fleet.url(name) }) });
  await createClient({ url: fleet.url("langchain") }).batch([
    "CREATE TABLE vectors (id INTEGER PRIMARY KEY AUTOINCREMENT, content TEXT, metadata TEXT, embedding F32_BLOB(2))",
    "CREATE INDEX idx_vectors_embedding ON vectors (libsql_vector_idx(embedding))",
  ]);
  const store = open("langchain");
  const documents = ["car", "lion", "kitten", "cat"].map((text) => ({ pageContent: text, metadata: { length: text.length } }));
  const ids = await store.addDocuments(documents);
  await store.delete({ ids: [ids[2]] });

  for (const copy of (await withCopies("langchain")).map(open)) {
    const search = async (filter) => (await copy.similaritySearch("cat", 2, filter)).map((found) => found.pageContent);
    assert.deepEqual(await search(), ["cat", "lion"]);
    assert.deepEqual(await search({ length: { operator: ">", value: 3 } }), ["lion"]);
  }
});
