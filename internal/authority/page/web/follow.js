// @ts-check
// Keeps a view current, and says so when it cannot. It changes only what differs, so that the
// search box, the keyboard's focus, an open fold and a table's scroll all stay as they are.

const patience = 8000; // ms

/**
 * A node is only ever mended into one of the same identity, so that no row or link turns into another.
 * @param {Node} node
 * @returns {string}
 */
function identity(node) {
  if (!(node instanceof Element)) return node.nodeName;
  return `${node.nodeName} ${node.id || node.getAttribute("data-key") || node.getAttribute("href") || ""}`;
}

/**
 * @param {Node} shown
 * @param {Node} fresh
 */
function mend(shown, fresh) {
  if (!(shown instanceof Element && fresh instanceof Element)) {
    if (shown.nodeValue !== fresh.nodeValue) shown.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (name !== "open" && !fresh.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  const spare = [...shown.childNodes];
  const wanted = [...fresh.childNodes].map((node) => {
    const at = spare.findIndex((old) => identity(old) === identity(node));
    if (at < 0) return node;
    const [old] = spare.splice(at, 1);
    mend(old, node);
    return old;
  });
  spare.forEach((node) => node.remove());
  // A node that moves loses its focus and scroll, so one that is in order stays, and the one in focus always does.
  const focused = wanted.find((node) => node.parentNode === shown && node.contains(document.activeElement));
  let next = shown.firstChild;
  for (const node of wanted) {
    if (node === next || node === focused) next = node.nextSibling;
    else shown.insertBefore(node, next);
  }
}

/** @returns {Promise<void>} */
async function refresh() {
  const text = await fetch(location.href, { signal: AbortSignal.timeout(patience) }).then((answer) => answer.text()).catch(() => "");
  const page = new DOMParser().parseFromString(text, "text/html");
  if (!page.querySelector("#read")) {
    document.querySelector("#stale")?.removeAttribute("hidden");
    document.title = document.title.replace(/^(Out of date · )?/, "Out of date · ");
    return;
  }
  for (const part of [".network", "main"]) {
    const shown = document.querySelector(part), fresh = page.querySelector(part);
    if (shown && fresh) mend(shown, fresh);
  }
  document.title = page.title;
}

/**
 * A tab that nobody sees costs the server nothing, and is read again as soon as it is seen.
 * @returns {Promise<void>}
 */
async function follow() {
  for (;;) {
    await new Promise((wake) => {
      document.onvisibilitychange = wake;
      setTimeout(wake, Number(document.querySelector("#read")?.getAttribute("data-every")));
    });
    if (!document.hidden) await refresh();
  }
}

follow();
