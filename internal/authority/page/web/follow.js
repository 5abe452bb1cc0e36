// @ts-check
// Keeps a view current. It changes only what differs, so that the search box, the
// keyboard's focus, an open fold and a table's scroll all stay as they are.

/**
 * @param {Node} shown
 * @param {Node} fresh
 */
function mend(shown, fresh) {
  if (shown.nodeName !== fresh.nodeName) {
    shown.parentNode?.replaceChild(fresh, shown);
    return;
  }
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
  const before = [...shown.childNodes], after = [...fresh.childNodes];
  after.forEach((node, i) => (i < before.length ? mend(before[i], node) : shown.append(node)));
  before.slice(after.length).forEach((node) => node.remove());
}

/** @returns {Promise<void>} */
async function follow() {
  const shown = document.querySelector("main");
  const text = await fetch(location.href).then((answer) => answer.text(), () => "");
  const page = new DOMParser().parseFromString(text, "text/html");
  const fresh = page.querySelector("main"); // A refusal or a failure has none, and the next try may work.
  if (shown && fresh) {
    mend(shown, fresh);
    document.title = page.title;
  }
  if (!fresh || page.querySelector("script")) setTimeout(follow, 3000);
}

setTimeout(follow, 3000);
