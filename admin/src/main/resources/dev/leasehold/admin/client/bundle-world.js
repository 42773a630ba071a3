// Turns a world's files into those of a release, with the world's own esbuild. It runs in the world's directory, reads
// the texts by path as JSON from standard input, and writes `{files, error}`.
//
// Each of the world's modules stays one module. Each imported package becomes `packages/<specifier>.js`, with only the
// exports that the world uses. So no module mixes the world's constant data with a package's mutable data.
import { existsSync, readFileSync } from "node:fs";
import { SourceMap, createRequire } from "node:module";
import { dirname, join, relative, resolve } from "node:path";
import { json } from "node:stream/consumers";

/** @typedef {{names: Set<string>, namespaceMembers: Set<string>, needsAll: boolean, importer: string}} Usage */

const files = /** @type {Record<string, string>} */ (await json(process.stdin));
/** @type {typeof import("esbuild")} */
const esbuild = createRequire(resolve("package.json"))("esbuild");

/** An import or re-export of a package, as esbuild prints it. */
const PACKAGE_IMPORT =
  /^(?:import|export) (?:([\w$*,{}\s\P{ASCII}]+?) from )?"(?!\.|leasehold")([^"\n]+)"(?: with \{.*\})?;$/gmu;
const OUTPUT_OPTIONS = /** @type {const} */ ({
  format: "esm",
  target: "es2023",
  charset: "utf8",
  sourcemap: "external",
  sourcesContent: false,
  logLevel: "silent",
});

/**
 * Returns the comment that gives the original file and line for each run of lines in `code`.
 * @param {string} code @param {string} sourceMapJson @param {string} mapDirectory
 */
function formatLineMap(code, sourceMapJson, mapDirectory) {
  const sourceMap = new SourceMap(JSON.parse(sourceMapJson));
  /** @type {string[]} */
  const runs = [];
  let previous = { source: "", offset: 0 };
  code.split("\n").forEach((text, index) => {
    const entry = sourceMap.findEntry(index, text.length - text.trimStart().length);
    if (!("originalSource" in entry) || !entry.originalSource) return;
    const current = { source: entry.originalSource, offset: entry.originalLine - index };
    const file = current.source === previous.source ? "" : encodeURIComponent(join(mapDirectory, current.source));
    if (file || current.offset !== previous.offset) runs.push(`${index + 1}:${entry.originalLine + 1}:${file}`);
    previous = current;
  });
  return `\n//# leaseholdLines=${runs.join(" ")}\n`;
}

/** @param {string} path @param {string} code @param {Map<string, Usage>} usages */
function collectImports(path, code, usages) {
  for (const [, clause = "", specifier] of code.matchAll(PACKAGE_IMPORT)) {
    const line = files[path].split("\n").findIndex((text) => text.replaceAll("'", '"').includes(`"${specifier}"`)) + 1;
    const usage = usages.get(specifier) ?? {
      names: new Set(),
      namespaceMembers: new Set(),
      needsAll: false,
      importer: `${path}:${line}`,
    };
    usages.set(specifier, usage);
    if (/^[^{*]/.test(clause)) usage.names.add("default");
    for (const [, name] of clause.matchAll(/[{,]\s*([^\s,{}*]+)/g)) usage.names.add(name);
    usage.needsAll ||= clause.includes("*");
    const namespace = clause.match(/\* as (\S+)/)?.[1];
    for (const [, owner, member] of namespace ? code.matchAll(/(?<![\w$.])([\w$]+)\.([\w$]+)/g) : []) {
      if (owner === namespace) usage.namespaceMembers.add(member);
    }
  }
}

/** Bundles one entry module per specifier. @param {Map<string, string>} entries @param {Map<string, Usage>} usages */
async function buildEntries(entries, usages) {
  try {
    return await esbuild.build({
      ...OUTPUT_OPTIONS,
      entryPoints: [...entries.keys()].map((specifier) => ({ in: `entry:${specifier}`, out: specifier })),
      outdir: "packages",
      bundle: true,
      splitting: true,
      write: false,
      metafile: true,
      platform: "browser",
      external: ["leasehold"],
      define: { "process.env.NODE_ENV": '"production"' },
      tsconfigRaw: {},
      plugins: [
        {
          name: "entries",
          setup(build) {
            build.onResolve({ filter: /^entry:/ }, ({ path }) => ({
              path: path.replace("entry:", ""),
              namespace: "entry",
            }));
            build.onLoad({ filter: /./, namespace: "entry" }, ({ path }) => ({
              contents: entries.get(path),
              resolveDir: ".",
            }));
          },
        },
      ],
    });
  } catch (error) {
    // The author has not written the entry module, so name the import that it stands for.
    for (const message of /** @type {import("esbuild").BuildFailure} */ (error).errors ?? []) {
      const usage = usages.get(message.location?.file.replace("entry:", "") ?? "");
      if (usage) Object.assign(message, { location: null, text: `${usage.importer}: ${message.text}` });
    }
    throw error;
  }
}

/** Returns a module that exports what the world uses of a package. @param {string} specifier @param {Map<string, Usage>} usages */
async function createEntry(specifier, usages) {
  const { names, namespaceMembers, needsAll } = /** @type {Usage} */ (usages.get(specifier));
  const exportAll = `export * from "${specifier}";`;
  if (needsAll) {
    const { inputs } = (await buildEntries(new Map([[specifier, exportAll]]), usages)).metafile;
    const { path } = inputs[`entry:${specifier}`].imports[0];
    const { outputs } = (
      await esbuild.build({
        ...OUTPUT_OPTIONS,
        entryPoints: [resolve(path)],
        outdir: "packages",
        sourcemap: false,
        write: false,
        metafile: true,
      })
    ).metafile;
    // `export *` omits the default export, and all exports of CommonJS, which exist only at run time.
    if (Object.values(outputs)[0].exports.includes("default")) names.add("default");
    if (inputs[path].format === "cjs") namespaceMembers.forEach((name) => names.add(name));
  }
  return `${needsAll ? exportAll : ""} export { ${[...names].sort()} } from "${specifier}";`;
}

async function bundleWorld() {
  /** @type {Map<string, Usage>} */
  const usages = new Map();
  const tsconfigRaw = existsSync("tsconfig.json") ? readFileSync("tsconfig.json", "utf8") : "{}";
  for (const path of Object.keys(files).filter((path) => !path.endsWith(".json"))) {
    const loader = path.endsWith("ts") ? "ts" : "js";
    const { code, map } = await esbuild.transform(files[path], {
      ...OUTPUT_OPTIONS,
      format: undefined,
      loader,
      sourcefile: path,
      tsconfigRaw,
    });
    collectImports(path, code, usages);
    if (loader === "ts") files[path] = code + formatLineMap(code, map, ".");
  }
  const entries = new Map();
  for (const specifier of usages.keys()) entries.set(specifier, await createEntry(specifier, usages));
  const { outputFiles, metafile } = await buildEntries(entries, usages);
  const texts = Object.fromEntries(outputFiles.map(({ path, text }) => [relative(".", path), text]));
  for (const path of Object.keys(texts).filter((path) => path.endsWith(".js"))) {
    // A module follows its dependencies, so the imported package comes first after the reversal.
    const packages = Object.keys(metafile.outputs[path].inputs)
      .reverse()
      .flatMap((input) => input.match(/.*node_modules\/((?:@[^/]+\/)?[^/]+)/)?.[1] ?? []);
    files[path] =
      `${texts[path]}\n//# leaseholdPackages=${[...new Set(packages)].join(" ")}` +
      formatLineMap(texts[path], texts[`${path}.map`], dirname(path));
  }
}

let error = "";
try {
  await bundleWorld();
} catch (failure) {
  const { errors } = /** @type {import("esbuild").BuildFailure} */ (failure);
  if (!errors) throw failure;
  error = errors
    .map(({ location, text }) =>
      location ? `${location.file}:${location.line}: ${text}\n    ${location.lineText.trim().slice(0, 200)}` : text,
    )
    .join("\n");
}
process.stdout.write(JSON.stringify({ files, error }));
