// Turns a world into the files of a release, with the world's own esbuild (journal/decisions/scripts/script-packages.md). It runs in the
// world's directory, reads the entry points' paths as JSON from standard input, and writes `{files, inputs, error}`.
//
// esbuild resolves all imports, and each file that it finds is in the release once. The world's ECMAScript modules stay
// separate, so their evaluation order and their `const` declarations are unchanged, and none shares a scope with a
// package's mutable data. Packages and CommonJS files are bundled into `packages/`, with only the exports in use.
import { createHash } from "node:crypto";
import { existsSync, readFileSync, realpathSync } from "node:fs";
import { SourceMap, createRequire } from "node:module";
import { basename, dirname, join, relative, resolve } from "node:path";
import { unescape } from "node:querystring";
import { json } from "node:stream/consumers";

/** @import { BuildFailure, BuildOptions, Metafile, PluginBuild } from "esbuild" */
/**
 * A generated module that exports what separate modules import from one bundled file.
 * @typedef {{importer: string, specifier: string, target: string, names: Set<string>}} Entry
 */

/** @type {typeof import("esbuild")} */
const esbuild = createRequire(resolve("package.json"))("esbuild");
const entryPoints = /** @type {string[]} */ (await json(process.stdin));

// These match code as esbuild prints it.
const IMPORT = /^(?:import|export) (?:((?:[\w$*,{}\s\P{ASCII}]|"[^"\n]*")+?) from )?"([^"\n]+)"(?: with \{.*\})?;$/gmu;
const NAME_LIST = /^(import|export) (?:\S+, )?\{([^}]*)\}/gm;
const ENUM_MEMBER = /^( +)([^\s[]+)\[\2\[(".*?"|'.*?')\] = (?:(.*)\] = \3;$)?/gm;
const FUNCTION_NAME =
  /\b(?:class|function\*?) ([\p{IDC}$]+)|([\p{IDC}$]+) [?|&]*= (?:async\b|class\b|function\b|\((?:.*=>|.*[{[(,]$|$))/gmu;
const DISPOSAL_CALL = /^( +\} finally \{\n.*__callDispose\d*\(_stack\d*, _error\d*, )(_hasError\d*)\)/gm;

const STAR_EXPORT = /\bexport\s*\*\s*from\s*["'](.+?)["']/g;
const TYPE_SCRIPT_PATH = /\.m?ts$/;

/** @type {Record<string, string>} The release's texts by path. */
const files = {};
/** @type {Metafile["inputs"]} Every file that the entry points reach, with its resolved imports. */
const graph = {};
/** @type {Set<string>} The files that stay separate modules. */
const separatePaths = new Set();

/** Returns the metafile, and the texts by output path. @param {BuildOptions} options */
async function runBuild(options) {
  const { outputFiles, metafile } = await esbuild.build({
    format: "esm",
    target: "es2023",
    charset: "utf8",
    sourcesContent: false,
    logLevel: "silent",
    outdir: "packages",
    ...(options.bundle
      ? { splitting: true, external: ["leasehold"], define: { "process.env.NODE_ENV": '"production"' } }
      : { platform: "neutral" }),
    ...options,
    write: false,
    metafile: true,
  });
  const entries = outputFiles.map(({ path, text }) => [relative(".", path), resetDisposalError(text)]);
  return { metafile, texts: /** @type {Record<string, string>} */ (Object.fromEntries(entries)) };
}

/**
 * esbuild lowers `using` to a `catch` that sets a function-scoped flag, which would fail each later run of the block in a
 * loop. This resets the flag when the `finally` reads it. No line is added.
 * @param {string} code
 */
function resetDisposalError(code) {
  return code.replace(DISPOSAL_CALL, "$1$2, $2 = false)");
}

/** Builds each of `paths` as an entry point. @param {string[]} paths @param {BuildOptions} options */
async function buildModules(paths, options) {
  const { texts, metafile } = await runBuild({
    entryPoints: paths.map((path, index) => ({ in: resolve(path), out: `${index}` })),
    ...options,
  });
  return paths.map((path, index) => {
    const output = `packages/${index}.js`;
    return { path, code: texts[output], map: texts[`${output}.map`], exports: metafile.outputs[output].exports };
  });
}

/**
 * The release's path of each entry point and of `scripts`, by its real path. esbuild reports real paths, but the name of
 * a symbolic link decides which type a file defines.
 */
const linkPaths = new Map([...entryPoints, "scripts"].map((path) => [relative(".", realpathSync(path)), path]));

/** @param {string} input a path that esbuild reports */
function getReleasePath(input) {
  const path = input.replace(/ with \{ type: 'json' \}$/, "");
  if (entryPoints.includes(path)) return path;
  for (let prefix = path; prefix !== dirname(prefix); prefix = dirname(prefix)) {
    if (linkPaths.has(prefix)) return linkPaths.get(prefix) + path.slice(prefix.length);
  }
  return path;
}

/** Fills `graph` and `separatePaths`. */
async function resolveGraph() {
  const { metafile } = await runBuild({
    entryPoints: entryPoints.map((path, index) => ({ in: resolve(path), out: `${index}` })),
    bundle: true,
  });
  for (const [path, input] of Object.entries(metafile.inputs)) {
    const imports = input.imports.filter(({ external }) => !external);
    for (const record of imports) record.path = getReleasePath(record.path);
    graph[getReleasePath(path)] = { ...input, imports };
  }
  const requiredPaths = new Set(
    Object.values(graph).flatMap(({ imports }) =>
      imports.flatMap(({ kind, path }) => (kind === "require-call" ? path : [])),
    ),
  );
  for (const path of Object.keys(graph)) {
    const definesType = dirname(path) === "scripts" && entryPoints.includes(path);
    const isWorldModule = /^(?!\.\.\/).*\.(m?[jt]s|json)$/.test(path) && existsSync(path) && !findPackageName(path);
    if (definesType || (isWorldModule && !requiredPaths.has(path) && !hasDynamicExports(path))) separatePaths.add(path);
  }
}

/** Returns undefined for a file of the world itself. @param {string} path @returns {string | undefined} */
function findPackageName(path) {
  let name = path.match(/.*node_modules\/((?:@[^/]+\/)?[^/]+)/)?.[1];
  for (let directory = dirname(path); !name && !/^([./]+|scripts)$/.test(directory); directory = dirname(directory)) {
    const manifestPath = join(directory, "package.json");
    if (existsSync(manifestPath)) name = JSON.parse(readFileSync(manifestPath, "utf8").trim()).name;
  }
  return name;
}

/** @param {string} importer @param {string} specifier */
function findTarget(importer, specifier) {
  return graph[importer].imports.find(({ original, path }) => (original ?? path) === specifier)?.path;
}

/**
 * Returns whether a file's exports are known only at run time: it is CommonJS, or has `export *` of such a file.
 * @param {string | undefined} path @returns {boolean}
 */
function hasDynamicExports(path, visitedPaths = new Set()) {
  if (!path || visitedPaths.has(path)) return false;
  visitedPaths.add(path);
  if (graph[path].format === "cjs" || !existsSync(path)) return true;
  return [...readFileSync(path, "utf8").matchAll(STAR_EXPORT)].some(([, specifier]) =>
    hasDynamicExports(findTarget(path, specifier), visitedPaths),
  );
}

/** Compiles each separate module, with the `tsconfig.json` that applies to it. */
async function compileModules() {
  const paths = [...separatePaths].filter((path) => !path.endsWith(".json"));
  const options = /** @type {const} */ ({ format: undefined, sourcemap: "external" });
  const modules = await buildModules(paths, options);

  // keepNames adds a call to the creation of every closure, so it applies only where esbuild has renamed a function.
  const renamedModules = modules.filter(({ path, code }) => {
    const words = new Set(readFileSync(path, "utf8").match(/[\p{IDC}$]+/gu));
    return [...code.matchAll(FUNCTION_NAME)].some(([, declared, assigned]) => !words.has(declared ?? assigned));
  });
  const namedModules = await buildModules(
    renamedModules.map(({ path }) => path),
    { ...options, keepNames: true },
  );
  renamedModules.forEach((module, index) => Object.assign(module, namedModules[index]));

  const typedModules = modules.filter(({ path }) => TYPE_SCRIPT_PATH.test(path));
  for (const module of typedModules) module.code = completeEnums(module.code);
  const exporters = typedModules.filter(({ code }) => /^export \{/m.test(code));
  const linkedModules = await buildModules(
    exporters.map(({ path }) => path),
    { bundle: true },
  );
  exporters.forEach((module, index) => (module.code = removeTypeExports(module.code, linkedModules[index].code)));
  return modules;
}

/**
 * esbuild evaluates enums before it links. After a member that depends on an import, it gives `undefined` to members
 * without an initializer, and it adds a reverse mapping for an imported string. This decides both at run time.
 * @param {string} code
 */
function completeEnums(code) {
  let previousMember = "";
  return code.replace(ENUM_MEMBER, (statement, indent, owner, key, initializer) => {
    const value = initializer === "void 0" ? `${previousMember} + 1` : initializer;
    const member = (previousMember = `${owner}[${key}]`);
    if (value === undefined || !Number.isNaN(Number(value))) return statement;
    return `${indent}if (typeof (${member} = ${value}) !== "string") ${owner}[${member}] = ${key};`;
  });
}

/**
 * Removes the re-exports of types, and their imports, which only linking can tell from those of values.
 * @param {string} code @param {string} bundledCode the same module as an entry point
 */
function removeTypeExports(code, bundledCode) {
  const bundledList = [...bundledCode.matchAll(NAME_LIST)].findLast(([, keyword]) => keyword === "export")?.[2] ?? "";
  const valueExports = bundledList.split(",").map((item) => item.trim().split(" ").at(-1));
  const localTypes = new Set();
  for (const keyword of ["export", "import"]) {
    code = code.replace(NAME_LIST, (statement, statementKeyword, /** @type {string} */ list, offset) => {
      if (statementKeyword !== keyword || /["']/.test(list)) return statement;
      const remainder = list.replace(/([^\s,]+)(?: as ([^\s,]+))?,?/g, (item, name, alias = name) => {
        const isType = keyword === "export" ? !valueExports.includes(alias) : localTypes.has(alias);
        if (isType && code[offset + statement.length] === ";") localTypes.add(name);
        return isType ? "" : item;
      });
      return `${statement.slice(0, statement.indexOf("{"))}{${remainder}}`;
    });
  }
  return code;
}

/**
 * Adds a separate module to the release, and the names that it imports from bundled files to `entries`.
 * @param {{path: string, code: string, map: string}} module @param {Map<string, Entry>} entries by file name
 */
function addModule({ path, code, map }, entries) {
  /** @type {Map<string, string>} */
  const targets = new Map();
  for (const record of graph[path].imports) targets.set(record.original ?? record.path, record.path);
  const linkedCode = code.replace(IMPORT, (statement, /** @type {string} */ clause = "", specifier) => {
    const target = findTarget(path, specifier);
    if (!target || separatePaths.has(target)) return statement;
    const isDynamic = hasDynamicExports(target);
    // In an .mjs file, the default import of CommonJS is `module.exports`, as in Node.js. tsc follows `__esModule`.
    const extension = isDynamic && !path.endsWith(".ts") ? "mjs" : "js";
    const hash = createHash("sha256").update(`${extension}:${target}`).digest("hex").slice(0, 12);
    const entryName = `entry-${hash}.${extension}`;
    const entry = entries.get(entryName) ?? { importer: path, specifier, target, names: new Set() };
    entries.set(entryName, entry);
    targets.set(specifier, `packages/entry-${hash}.js`);
    if (/^[^{*]/.test(clause)) entry.names.add("default");
    for (const [, name] of clause.matchAll(/[{,]\s*("[^"]*"|[^\s,{}*]+)/g)) entry.names.add(name);
    if (clause.includes("*")) entry.names.add("*");
    // A module namespace cannot have dynamic exports, so the entry exports esbuild's object under the name "*".
    return isDynamic ? statement.replace(/\* as (\S+)/, '{ "*" as $1 }') : statement;
  });
  const isUnchanged = linkedCode === code && !TYPE_SCRIPT_PATH.test(path);
  files[path] = isUnchanged ? readFileSync(path, "utf8") : linkedCode + formatLineMap(code, map);
  files[path] += formatImportMap(targets);
}

/** @param {Entry} entry */
async function formatEntry({ specifier, target, names }) {
  const source = `from "${specifier}";`;
  let allExports = "";
  if (names.delete("*")) {
    if (hasDynamicExports(target)) {
      allExports = `import * as namespace ${source} export { namespace as "*" };`;
    } else {
      allExports = `export * ${source}`;
      const [{ exports }] = await buildModules([target], {});
      if (exports.includes("default")) names.add("default");
    }
  }
  return `${allExports} export { ${[...names].sort()} } ${source}`;
}

/** @param {PluginBuild} build @param {Map<string, Entry>} entries */
function setUpEntries(build, entries) {
  build.onResolve({ filter: /./ }, ({ kind, path, importer }) => {
    if (kind === "entry-point") return { path: resolve(path) };
    const importerPath = getReleasePath(relative(".", importer));
    const target = graph[importerPath] && findTarget(importerPath, path);
    return target && separatePaths.has(target) ? { path: `../${target}`, external: true } : undefined;
  });
  build.onLoad({ filter: /entry-/ }, async ({ path }) => {
    const entry = entries.get(basename(path));
    return entry && { contents: await formatEntry(entry), resolveDir: dirname(realpathSync(entry.importer)) };
  });
}

/** Adds the files that are not separate modules to the release. @param {Map<string, Entry>} entries */
async function addBundles(entries) {
  const { texts, metafile } = await runBuild({
    entryPoints: [...entries.keys()].map((name) => ({ in: name, out: name.replace(/\.m?js$/, "") })),
    bundle: true,
    keepNames: true,
    sourcemap: "external",
    plugins: [{ name: "entries", setup: (build) => setUpEntries(build, entries) }],
  });
  for (const path of Object.keys(texts).filter((path) => path.endsWith(".js"))) {
    // A file follows its dependencies, so the imported one comes first after the reversal.
    const inputs = Object.keys(metafile.outputs[path].inputs)
      .map(getReleasePath)
      .filter((input) => graph[input])
      .reverse();
    const names = new Set([
      ...inputs.map((input) => findPackageName(input) ?? input),
      ...[...entries.values()].filter(({ target }) => inputs.includes(target)).map(({ specifier }) => specifier),
    ]);
    files[path] =
      texts[path] + formatComment("Packages", [...names]) + formatLineMap(texts[path], texts[`${path}.map`]);
  }
}

/** Returns a comment that `ReleaseSources` reads. @param {string} name @param {string[]} words */
function formatComment(name, words) {
  return `\n//# leasehold${name}=${words.join(" ")}\n`;
}

/** @param {Map<string, string>} targets the release's paths by specifier */
function formatImportMap(targets) {
  return formatComment(
    "Imports",
    [...targets].map((pair) => pair.map(encodeURIComponent).join(":")),
  );
}

/**
 * Returns the comment that gives the original file and line for each run of lines in `code`.
 * @param {string} code @param {string} sourceMapJson
 */
function formatLineMap(code, sourceMapJson) {
  const sourceMap = new SourceMap(JSON.parse(sourceMapJson));
  /** @type {string[]} */
  const runs = [];
  let previous = { source: "", offset: 0 };
  code.split("\n").forEach((text, index) => {
    const entry = sourceMap.findEntry(index, text.length - text.trimStart().length);
    if (!("originalSource" in entry) || !entry.originalSource) return;
    const current = { source: entry.originalSource, offset: entry.originalLine - index };
    const file = current.source === previous.source ? "" : getReleasePath(join("packages", unescape(current.source)));
    if (file || current.offset !== previous.offset) {
      runs.push(`${index + 1}:${entry.originalLine + 1}:${encodeURIComponent(file)}`);
    }
    previous = current;
  });
  return formatComment("Lines", runs);
}

/** @type {BuildFailure["errors"]} */
let errors = [];
try {
  await resolveGraph();
  /** @type {Map<string, Entry>} */
  const entries = new Map();
  for (const module of await compileModules()) addModule(module, entries);
  for (const path of separatePaths) files[path] ??= readFileSync(path, "utf8");
  await addBundles(entries);
} catch (failure) {
  errors = /** @type {BuildFailure} */ (failure).errors;
  if (!errors) throw failure;
}
const inputs = [...Object.keys(graph), ...errors.flatMap(({ location }) => location?.file ?? [])];
const messages = errors.map(({ location, text }) =>
  location ? `${location.file}:${location.line}: ${text}\n    ${location.lineText.trim().slice(0, 200)}` : text,
);
process.stdout.write(
  JSON.stringify({
    files,
    inputs: inputs.filter((path) => !path.includes("node_modules/")),
    error: messages.join("\n"),
  }),
);
