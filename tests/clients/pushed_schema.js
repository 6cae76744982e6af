// The schema that libsql.test.js gives to `drizzle-kit push`. A new default makes it rebuild `users`.

import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const users = sqliteTable("users", { id: integer().primaryKey(), name: text().default(process.env.DEFAULT_NAME ?? "anyone") });
export const posts = sqliteTable("posts", { owner: integer().references(() => users.id, { onDelete: "cascade" }) });
