// What alter_column.test.js pushes.

import { index, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const users = sqliteTable(
  "users",
  { id: integer().primaryKey(), name: text().notNull().default("nobody"), age: integer(), note: text() },
  (table) => [index("by_age").on(table.age)],
);
