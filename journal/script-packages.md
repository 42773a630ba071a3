# TypeScript and npm packages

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
parser. JSON and `.mjs` need no bundler. `export *` gives nothing for CommonJS, so for a namespace import the entry lists
the members that the importer names.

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
URL as invalid, so using it fails the turn with an error that cannot be caught.
