import { ByteArray, defineObject, refuse, SortedMap } from "leasehold";
import { changeDocument, createDocument, hashDocument, selectNode } from "./lib/document.js";
import { STATE_VERSION } from "./lib/release.js";

function apply(ctx, { id, refuser }) {
  changeDocument(ctx.state.document, id);
  ctx.state.log.push(`apply:${id}`);
  ctx.send("account/sink", "receive", { id });
  if (refuser === ctx.id) refuse("requested");
  return hashDocument(ctx.state.document);
}

export default defineObject({
  stateVersion: STATE_VERSION,
  migrations: Object.fromEntries(Array.from({ length: STATE_VERSION - 1 }, (_, index) => [index + 2, (state) => state])),
  init: () => ({ document: createDocument(new SortedMap(), new ByteArray(40)), log: [] }),
  methods: {
    apply,
    receive: ({ state }, { id }) => void state.log.push(id),
    async transact(ctx, { id, peers, refuser }) {
      const { result } = await ctx.exchange(() => ({
        calls: peers.map((object) => ({ object, method: "apply", args: { id, refuser } })),
        commit: (results) => [apply(ctx, { id, refuser }), ...results],
      }));
      return result;
    },
    /** Keeps a node of the state across a wait, in which transactions can move or remove it. */
    async hold(ctx, { id }) {
      const node = selectNode(ctx.state.document, id);
      ctx.state.log.push(`select:${id}`);
      await ctx.sleep(id % 1500);
      ctx.state.log.push(`write:${id}`);
      return node === undefined ? 0 : (node.count += 1000);
    },
  },
  queries: { readLog: ({ state }) => ({ log: state.log, hash: hashDocument(state.document) }) },
});
