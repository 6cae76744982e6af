/**
 * Loads the copy of LangGraph that a CommonJS program runs, which `import` does not reach.
 *
 * It is a plain `require`, so that a bundler resolves it as it does the program's own.
 */
module.exports = (): unknown => ({
  ...require("@langchain/langgraph/pregel"),
  ...require("@langchain/langgraph/prebuilt"),
});
