// Runs in the runtime and in Node.js, which is the oracle.
const KEYS = [0, 1, 2, 3, 4, 5].map((index) => `key${index}`);

export const createDocument = (map, bytes) => ({ list: [], map, fields: {}, bytes });

function formatValue(value) {
  if (value instanceof Uint8Array || Array.isArray(value)) return `[${[...value].map(formatValue)}]`;
  return typeof value === "object" ? `{${Object.entries(value).map(formatValue)}}` : String(value);
}

export function hashDocument(document) {
  const text = formatValue({ ...document, bytes: document.bytes.read(0, 40), map: KEYS.map((key) => document.map.get(key)) });
  let hash = 0;
  for (let index = 0; index < text.length; index++) hash = (Math.imul(hash, 31) + text.charCodeAt(index)) | 0;
  return hash;
}

export const selectNode = ({ list }, seed) => list[seed % list.length];

export function changeDocument({ list, map, fields, bytes }, seed) {
  const draw = (count) => (seed = (Math.imul(seed, 1103515245) + 12345) >>> 1) % 9973 % count;
  const changes = [
    () => list.length < 12 && list.splice(draw(list.length + 1), 0, { count: draw(99), tags: [draw(9)] }),
    () => list.length < 12 && list.push({ count: draw(99), tags: [] }),
    () => list.shift(),
    () => list.sort((first, second) => first.count - second.count),
    () => list.reverse(),
    () => list.length > 0 && list[draw(list.length)].tags.unshift(draw(9)),
    () => list.length > 0 && map.set(`key${draw(6)}`, list.pop()),
    () => {
      const key = `key${draw(6)}`;
      const node = map.get(key);
      if (map.delete(key)) list.push(node);
    },
    () => KEYS.forEach((key) => map.has(key) && map.get(key).count++),
    () => (fields[`field${draw(6)}`] = { nested: { values: [draw(9)] } }),
    () => fields[`field${draw(6)}`]?.nested.values.push(draw(9)),
    () => delete fields[`field${draw(6)}`],
    () => bytes.write(draw(40), new Uint8Array([draw(256)])),
  ];
  for (let count = 1 + draw(4); count > 0; count--) changes[draw(changes.length)]();
}
