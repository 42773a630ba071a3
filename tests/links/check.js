// Checks the relative links, images and heading anchors of all Markdown files in a directory.
// Usage: node check.js DIRECTORY
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import GithubSlugger from "github-slugger";
import { marked } from "marked";

/** @import { Token } from "marked" */

const IGNORED_NAME = /^(\..*|node_modules|target|dist)$/;

/** @param {string} directory @returns {string[]} */
function listMarkdownFiles(directory) {
  return readdirSync(directory, { withFileTypes: true })
    .filter(({ name }) => !IGNORED_NAME.test(name))
    .flatMap((entry) => {
      const path = join(directory, entry.name);
      return entry.isDirectory() ? listMarkdownFiles(path) : [path];
    })
    .filter((path) => path.endsWith(".md"));
}

/** @param {string} file */
function parsePage(file) {
  /** @type {Token[]} */
  const tokens = [];
  marked.walkTokens(marked.lexer(readFileSync(file, "utf8")), (token) => void tokens.push(token));
  const slugger = new GithubSlugger();
  return {
    anchors: tokens.flatMap((token) => (token.type === "heading" ? [slugger.slug(token.text)] : [])),
    links: tokens.flatMap((token) => (token.type === "link" || token.type === "image" ? [String(token.href)] : [])),
  };
}

const pages = new Map(listMarkdownFiles(process.argv[2]).map((file) => [file, parsePage(file)]));
let linkCount = 0;
let brokenCount = 0;
for (const [file, { links }] of pages) {
  for (const link of links.filter((href) => !URL.canParse(href))) {
    const [path, anchor] = link.split("#").map(decodeURIComponent);
    const target = path ? join(dirname(file), path) : file;
    linkCount++;
    if (!existsSync(target) || (anchor && pages.get(target)?.anchors.includes(anchor) === false)) {
      console.error(`${file}: broken link ${link}`);
      brokenCount++;
    }
  }
}
console.log(`${brokenCount} of ${linkCount} relative links are broken`);
process.exitCode = brokenCount === 0 && linkCount > 0 ? 0 : 1;
