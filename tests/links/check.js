// Checks the relative links, images and heading anchors of all Markdown files in a directory.
// If it has a journal, also checks the paths of journal entries that source files name.
// Usage: node check.js DIRECTORY
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import GithubSlugger from "github-slugger";
import { marked } from "marked";

/** @import { Token } from "marked" */

const IGNORED_NAME = /^(\..*|node_modules|target|dist)$/;
const UNCHECKED_SOURCE = /\.(md|patch|png|zip)$/;
const JOURNAL_PATH = /\bjournal\/[\w./-]+\.md\b/g;

/** @param {string} directory @returns {string[]} */
function listFiles(directory) {
  return readdirSync(directory, { withFileTypes: true })
    .filter(({ name }) => !IGNORED_NAME.test(name))
    .flatMap((entry) => {
      const path = join(directory, entry.name);
      return entry.isDirectory() ? listFiles(path) : [path];
    });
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

const rootDirectory = process.argv[2];
const files = listFiles(rootDirectory);
const pages = new Map(files.filter((file) => file.endsWith(".md")).map((file) => [file, parsePage(file)]));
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
if (existsSync(join(rootDirectory, "journal"))) {
  for (const file of files.filter((path) => !UNCHECKED_SOURCE.test(path))) {
    for (const [path] of readFileSync(file, "utf8").matchAll(JOURNAL_PATH)) {
      linkCount++;
      if (!existsSync(join(rootDirectory, path))) {
        console.error(`${file}: missing journal entry ${path}`);
        brokenCount++;
      }
    }
  }
}
console.log(`${brokenCount} of ${linkCount} relative links are broken`);
process.exitCode = brokenCount === 0 && linkCount > 0 ? 0 : 1;
