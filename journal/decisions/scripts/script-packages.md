# TypeScript and npm packages

Version: 0.2.0.

## Problem

`.ts` files were ignored, and most popular packages were refused or threw: they keep caches in their modules, read the clock
while they load, or need globals such as `self`.

## Bundling

| Option | Result |
|---|---|
| One esbuild bundle per world or type | Not built. It turns `const` into `var`, and mixes the world's constants with the packages' caches in one scope |
| One bundle per package, with the others external | Not built. CommonJS cannot require an external module, and unused exports stay |
| **Transform each of the world's files alone; bundle packages from entry modules that export only the names in use** | A release's modules keep their paths, and each has one owner |

A comment at the end of each generated file maps its lines. Errors have no columns, so a source map would only add size and a
parser. JSON and `.mjs` need no bundler.

## Resolving with esbuild

Version 0.2.0 resolved the world's imports itself, and gave each file to `esbuild.transform` with the text of `tsconfig.json`.
Six kinds of program then differed from `tsc` and Node.js. The first guess was that an ordinary bundle would correct all of them.

| Difference | Would one bundle correct it? | Correction |
|---|---|---|
| `extends` and `paths` were ignored | Yes | `esbuild.build` reads the configuration |
| A module behind `#alias` existed twice | Yes | esbuild's metafile gives the graph; a comment in each module records its resolved imports |
| Destructuring a CommonJS namespace gave `undefined` | Yes | The importer gets esbuild's namespace object |
| `constructor.name` was `_Shape` or `Shape2` | No, it renames more | `keepNames` |
| `enum { A = Imported.X, B }` made `B` undefined | No: esbuild 0.28 prints `void 0` with `--bundle` too | The member is computed at run time |
| A decorated class with `#fields` threw | No: the fields become a module-level `WeakMap`, which was frozen | Such a map accepts keys that the handler owns, which no other handler can reach |

So esbuild bundles the whole world once to resolve and check it, but the world's ECMAScript modules stay separate in the
release. One bundle would lose the errors of uninitialized `const` variables, and the scopes on which `mutableModules` depends. It would
also need `keepNames` everywhere, which adds an `Object.defineProperty` to each creation of a named closure. That now applies to
packages, and to a module of the world only if esbuild has renamed one of its functions. Its cost was not measured.

A re-exported type looks like a value to a single file. The metafile's `exports` lists it too, which was a second wrong
guess, so the values are read from the bundled module's `export` statement.

## Mutable modules

Restoring a package's data after each step would isolate objects completely, but would have to compare all of its objects in
every step. The data is left mutable instead. Exempting only the package's own scope would not do: a zod schema at the
top level of a script fills its lazy fields on first use. So instances of the package's classes are mutable wherever they are held.

A cache can keep a view of one object's state. In a release with mutable modules, a view therefore throws outside its own
handler's steps. A primitive or a copy in a cache cannot be traced.

## Globals

The time at module load is the deployment's, stored in the manifest. Zero would be simpler, but a generator that multiplies
its seed stays at zero. `crypto` logs secure random bits instead of using the handler's 64-bit seed, since authors will use it
for tokens. `URL` is not implemented. If it were merely absent, a validator that calls it inside `try` would report every
URL as invalid, so using it fails the turn with an error that cannot be caught. In 0.2.0 a stub function did that, which broke
`typeof URL` with a fallback and `globalThis.URL ??= ...`. Now the global is absent, and reading the undeclared variable fails the turn.
The price is that `new globalThis.URL(...)` throws an ordinary `TypeError`.

## Programs of 0.1.0 that 0.2.0 refused

| Program | Decision |
|---|---|
| `typeof URL`; `ctx.destroy("reason")` | They work again |
| A third argument of `emit` | Refused. It may be a mistaken recipient, and ignoring it would publish a private event |
| One object stored at a second path after an `await` | Refused. A silent copy would not follow later changes, unlike in JavaScript |
| `RegExp.$1` | Refused. In 0.1.0 it never had the match, so the program was already wrong |
| The keys `.` and `..` | Refused for new objects, which no URL could name |
