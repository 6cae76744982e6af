// Finds where statements end. As in SQLite, that is at a semicolon outside quotes, comments and the body of a trigger.

const TOKENS = /--[^\n]*|\/\*.*?(?:\*\/|$)|'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|\ufeff|[\w$\u0080-\uffff]+|./gs;
const BLANK = /^(--|\/\*|[ \t\n\f\r\ufeff])/;
const TRIGGER = /^(explain (query plan )?)?create (temp |temporary )?trigger /i;

export function splitScript(script) {
  const statements = [];
  let [start, words] = [0, []];
  for (const { 0: token, index } of script.matchAll(TOKENS)) {
    if (BLANK.test(token)) continue;
    const isInBody = () => TRIGGER.test(words.slice(0, 7).join(" ")) && !/^;end$/i.test(words.slice(-2).join(""));
    if (token === ";" && !isInBody()) {
      if (words.length) statements.push(script.slice(start, index));
      words = [];
    } else if (words.push(token) === 1) {
      start = index;
    }
  }
  return words.length ? [...statements, script.slice(start)] : statements;
}
