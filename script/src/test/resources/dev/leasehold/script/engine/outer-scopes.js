// Top-level code creates these closures in the interpreter's scopes, where compiled code must find their variables.
// LanguageTest compares the results with unmodified GraalJS.
/* eslint-disable */
const name = "module";
const READERS = [];
const addReader = (reader) => READERS.push(reader);

(function name() {
  addReader(() => typeof name);
  addReader(() => (() => typeof name)());
})();

addReader(function name(callee = name) {
  var name;
  return typeof callee;
});

(function (name, readParameter = () => name) {
  var name = "body";
  addReader(() => [name, readParameter()]);
})("parameter");

(function (readOuter = () => name) {
  const name = "body";
  addReader(readOuter);
})();

(function () {
  function getVersion() {
    return "original";
  }
  const callGetVersion = () => getVersion();
  addReader(() => {
    const original = getVersion;
    getVersion = () => "replacement";
    const version = callGetVersion();
    getVersion = original;
    return version;
  });
})();

for (let name = 0; name < 2; name++) addReader(() => name);
for (const name of ["first", "second"]) addReader(() => name);

try {
  throw { name: "catch parameter" };
} catch ({ name }) {
  addReader(() => name);
}

switch (addReader(() => name)) {
  default:
    const name = "switch";
    addReader(() => name);
}

(class name {
  static {
    addReader(() => typeof name);
  }
});

(function* (name) {
  yield addReader(() => name);
})("generator").next();

async function traceOuterScopes() {
  return READERS.map((reader) => String(reader()));
}
