import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  {
    // Tests see the browser's names too, since they hand functions to a page.
    languageOptions: { globals: { ...globals.browser, ...globals.worker } },
    rules: { eqeqeq: ["error", "smart"], "no-unused-vars": ["error", { argsIgnorePattern: "^_" }], "no-var": "error", "prefer-const": "error" },
  },
  { ignores: ["web/**"], languageOptions: { globals: globals.node } },
];
