import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["**/target/", "**/dist/", "**/.leasehold/", "experiments/", "examples/bulwark/public/three/"] },
  js.configs.recommended,
  {
    // The globals that object scripts have beyond the language's own.
    languageOptions: {
      globals: Object.fromEntries(
        ["console", "structuredClone", "crypto", "TextEncoder", "TextDecoder"].map((name) => [name, "readonly"]),
      ),
    },
    rules: {
      eqeqeq: ["error", "smart"],
      "no-unused-vars": ["error", { argsIgnorePattern: "^_" }],
      "prefer-const": "error",
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({
          property,
          message: "Use text nodes, so that markup in data stays text.",
        })),
      ],
    },
  },
  { files: ["clients/**", "gateway/**", "examples/*/public/**"], languageOptions: { globals: globals.browser } },
  {
    files: [
      "admin/src/main/resources/**",
      "cli/**/*.test.js",
      "clients/typescript/src/testing/**",
      "clients/*/test/**",
      "tests/system/src/test/js/**",
      "tests/*/*.js",
      "benchmark/{clients,colyseus}/*.js",
      "benchmark/peers/{restate,workerd}/**",
    ],
    languageOptions: { globals: { ...globals.node, ...globals.browser } },
  },
];
