import { defineObject, refuse } from "leasehold";

export default defineObject({
  init: () => ({ name: "Red Hand", members: {} }),
  methods: {
    fill({ state }, { memberCount }) {
      for (let index = 0; index < memberCount; index++) {
        state.members[`player/${index}`] = { name: `Name ${index}`, rank: index % 5, score: 0 };
      }
    },
    addScore: ({ state }, { member }) => ++state.members[member].score,
  },
  views: {
    // Returns state, so a change of a member does not run it.
    shared: ({ state }) => ({ name: state.name, members: state.members }),
    // Has one evaluation for each watcher.
    private: ({ state, caller }) =>
      state.members[caller] ? { name: state.name, members: state.members } : refuse("not_member"),
    // Reads every member, so each change runs it.
    computed: ({ state }) => Object.values(state.members).map(({ name, score }) => ({ name, score })),
  },
});
