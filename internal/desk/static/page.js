import {$, ask, button, count, element, plainName, sentence, setText, showSize, signIn} from "/shared.js";

const pageRows = 100, clearedAtOnce = 100, mostShown = 4000;
const fates = {waiting: "Waiting for the source. One who uses a codename never confirms.", taken: "Received", unknown: "Perhaps received"};
const unshown = "Not shown to the source, whose program does not accept its signer. Ask a colleague who is in their invitation to answer.";

let state = {version: 0}, listing = {rows: [], matching: 0}, limit = pageRows, stopped = false;
let open = null; // the source that is being read: its ID and what was last shown of it
const selected = new Map(); // from a source's ID to its mark, as it was when it was selected
const drafts = new Map(); // by source
const saved = new Map(); // from a file's ref to its path

// Once the program has stopped, anyone may take its port.
const call = (...request) => stopped ? Promise.reject(new Error("Lanternpost has stopped.")) : ask(...request);
const showTime = time => time ? new Date(time).toLocaleString([], {dateStyle: "medium", timeStyle: "short"}) : "";
const who = name => name === state.reporter ? "you" : name;
const Who = name => name === state.reporter ? "You" : name;
const names = new Intl.ListFormat("en");

const fading = new Map();

// say shows words for a while, or a failure until it is dismissed.
function say(id, words, failed = false) {
  setText($(id), words);
  $(id).classList.toggle("warning", failed);
  clearTimeout(fading.get(id));
  if (!failed) fading.set(id, setTimeout(() => setText($(id), ""), 12000));
}

// attempt returns a handler that does one thing at a time, and tells of a failure.
function attempt(act) {
  let busy = false;
  return async event => {
    event?.preventDefault();
    if (busy) return;
    busy = true;
    try {
      await act();
    } catch (error) {
      say("outcome", error.message, true);
    }
    busy = false;
  };
}

// reconcile makes a list show some items. It keeps the nodes of those that have not changed, and with them the focus and the selection.
function reconcile(list, items, keyOf, make) {
  const old = new Map([...list.children].map(node => [node.key, node])), focused = document.activeElement;
  const nodes = items.map(item => {
    const key = keyOf(item), look = JSON.stringify(item), before = old.get(key);
    return before?.look === look ? before : Object.assign(make(item), {key, look});
  });
  const holder = [...list.children].find(node => node.contains(focused)), kept = new Set(nodes);
  for (const node of old.values()) if (!kept.has(node)) node.remove();
  nodes.forEach((node, i) => list.children[i] === node || list.insertBefore(node, list.children[i] ?? null));
  if (holder && document.activeElement !== focused) nodes.find(node => node.key === holder.key)?.querySelector(focused.localName)?.focus({preventScroll: true});
}

// The list

const query = most => "sources?" + new URLSearchParams({search: $("search").value, show: $("show").value, limit: most, watch: open?.id ?? ""});
let listings = 0;

async function loadList() {
  const turn = ++listings, watching = open, next = await call("GET", query(limit));
  if (turn !== listings || stopped) return;
  const before = listing, newest = next.newest;
  listing = next;
  if (newest && (next.unread > before.unread || next.unread === before.unread && (newest.id !== before.newest?.id || newest.unread > before.newest.unread)) && newest.id !== open?.id && !before.quiet) {
    say("news", next.unread > before.unread + 1 ? `${next.unread - before.unread} sources have something new.` : `There is something new from ${newest.name}.`);
  }
  if (!next.unread) setText($("news"), "");
  document.title = (next.unread ? `(${next.unread}) ` : "") + "Local page";
  showList();
  if (watching && watching === open && open.watched !== next.watched) {
    open.watched = next.watched;
    await loadSource();
  }
}

function makeRow(row) {
  const box = Object.assign(element("input", ""), {type: "checkbox", ariaLabel: "Select " + row.name});
  box.onchange = () => {
    if (box.checked) selected.set(row.id, row.mark);
    else selected.delete(row.id);
    showList();
  };
  const opener = button("", () => choose(row.id, row.name));
  opener.append(
    element("span", "row", element("span", "name", row.name), element("span", "soft", showTime(row.time))),
    element("bdi", "preview", plainName(row.preview.replace(/\s+/g, " ")) || "No tip is left, only a reply."),
    element("span", "", row.unread > 0 && element("span", "tag new", row.unread + " unread"),
      row.owner && element("span", "tag", "Taken by " + who(row.owner)), row.banned && element("span", "tag", "Banned")));
  return element("li", row.unread ? "unread" : "", element("label", "", box), opener);
}

function showList() {
  reconcile($("rows"), listing.rows, row => row.id, makeRow);
  for (const node of $("rows").children) {
    node.querySelector("input").checked = selected.has(node.key);
    node.querySelector("button").ariaCurrent = node.key === open?.id;
  }
  const none = !state.looked ? "Looking for tips…" : $("search").value || $("show").value ? "Nothing matches" : "No tips yet";
  setText($("total"), selected.size ? `${selected.size} selected` : listing.matching ? `Select all ${listing.matching}` : none);
  Object.assign($("all"), {checked: selected.size > 0, indeterminate: selected.size > 0 && selected.size < listing.matching, disabled: !listing.matching && !selected.size});
  setText($("unsealed"), listing.unsealed ? `${count(listing.unsealed, "source")} wrote without sealing. Only the inbox’s operator can read that, so ask them.` : "");
  $("many").hidden = !selected.size;
  $("more").hidden = listing.rows.length >= listing.matching;
}

// A selection never outlasts its search, so nothing is deleted that the list would not show.
function filter() {
  selected.clear();
  limit = pageRows;
  attempt(loadList)();
}

async function selectAll() {
  if (selected.size) selected.clear();
  else {
    const asked = query(listing.matching), shown = new Map(listing.rows.map(row => [row.id, row.mark]));
    const {rows, matching} = shown.size < listing.matching ? await call("GET", asked) : listing;
    if (asked !== query(matching) || rows.slice(0, shown.size).some(row => shown.get(row.id) !== row.mark)) say("outcome", "The list has just changed. Look at it, and select again.", true);
    else for (const row of rows) selected.set(row.id, row.mark);
  }
  showList();
}

// One source

function draftOf(id) {
  if (!drafts.has(id)) drafts.set(id, {text: "", note: "", files: [], key: crypto.randomUUID(), noteKey: crypto.randomUUID()});
  return drafts.get(id);
}

function choose(id, name) {
  const before = open;
  open = id ? {id} : null;
  $("source").hidden = !open;
  $("desk").classList.toggle("reading", !!open);
  showList();
  if (!open) return ([...$("rows").children].find(node => node.key === before?.id)?.querySelector("button") ?? $("heading")).focus();
  setText($("name"), name);
  setText($("standing"), "Opening…");
  setText($("gaps"), "");
  $("thread").replaceChildren();
  $("tools").hidden = $("compose").hidden = $("annotate").hidden = true;
  showDraft();
  $("name").focus();
  attempt(loadList)(); // which finds that the source has yet to be loaded
}

async function loadSource() {
  const reading = open;
  if (!reading) return;
  const turn = reading.loads = (reading.loads ?? 0) + 1;
  const view = await call("GET", `sources/${reading.id}?seen=${!document.hidden}`).catch(error => {
    reading.watched = undefined;
    if (reading === open) setText($("gaps"), "This source cannot be read just now. " + error.message);
  });
  if (!view || reading !== open || turn !== reading.loads || stopped) return;
  open.view = view;
  const hasTip = view.entries.some(entry => entry.kind === "tip" && !entry.hidden), alone = !state.colleagues.length;
  setText($("standing"), (view.owner ? `Taken by ${who(view.owner)}.` : "Nobody has taken this source.") + (view.banned ? " Banned: they can neither write nor fetch replies." : "") +
    (view.owner && view.owner !== state.reporter && hasTip && !view.readers.includes(view.owner) ? ` ${view.owner} cannot read all that you can, unless you hand it over.` : ""));
  setText($("take"), view.owner === state.reporter ? "Let go" : view.owner ? "Take over" : "Take");
  setText($("ban"), view.banned ? "Lift the ban" : "Ban");
  setText($("readers"), view.readers.length ? `${names.format(view.readers)} can read your replies and notes too.` : "No colleague can read your replies or notes here.");
  setText($("gaps"), [view.problem && "Not all of this could be read. " + sentence(view.problem), view.lost > 0 && `A restore of the inbox lost ${count(view.lost, "message")} of this source.`].filter(Boolean).join("\n"));
  $("tools").hidden = false;
  $("hand").hidden = alone || !hasTip;
  $("compose").hidden = $("annotate").hidden = $("take").hidden = $("ban").hidden = !hasTip;
  reconcile($("thread"), view.entries, entry => entry.kind + entry.ref, entry => makeEntry(reading.id, entry));
}

function makeWords(text) {
  const words = Object.assign(element("p", "words", text.slice(0, mostShown)), {dir: "auto"});
  const rest = text.length > mostShown && button("Show all of it", () => {
    words.textContent = text;
    rest.remove();
  }, "quiet");
  return element("div", "", words, rest);
}

function makeFile(id, {ref, file}) {
  const where = Object.assign(element("p", "soft path"), {role: "status"});
  const tell = () => saved.has(ref) && setText(where, `Saved as ${saved.get(ref)}. It is a stranger’s file, so open it with care.`);
  const save = button("Save", attempt(async () => {
    setText(where, "Saving…");
    try {
      saved.set(ref, (await call("POST", `sources/${id}/save/${ref}`)).path);
      tell();
    } catch (error) {
      setText(where, "Not saved. " + error.message);
    }
  }), "save");
  save.ariaLabel = "Save " + plainName(file.name);
  tell();
  return element("div", "", element("div", "row", element("bdi", "", plainName(file.name)), element("span", "soft", showSize(file.size)), save), where);
}

const makeSentFile = ({name, size}) => element("div", "row", element("bdi", "", plainName(name) || "A sealed file"), element("span", "soft", showSize(size)));

function makeEntry(id, entry) {
  const {kind, by, owner, hidden, file, text} = entry, time = showTime(entry.time);
  if (owner !== undefined) {
    const act = !owner ? "let go of this source" : owner === by ? "took this source" : "handed this source to " + who(owner);
    return element("li", "turn soft", `${Who(by)} ${act}. ${time}`);
  }
  const author = {tip: "The source", reply: by ? Who(by) : "A reply", note: `Note by ${who(by)}`}[kind];
  const body = hidden ? element("p", "soft", `Not shown, since ${hidden}.`)
    : !file ? makeWords(text ?? "") : kind === "tip" ? makeFile(id, entry) : makeSentFile(file);
  const footer = kind === "reply" && element("div", "row", element("span", "soft fate", entry.unshown ? unshown : fates[entry.fate]), button("Withdraw", attempt(() => withdraw(id, entry)), "quiet withdraw"));
  return element("li", "card " + (kind === "note" ? "remark" : kind), element("div", "row", element("strong", "", author), element("span", "soft", time)), body, footer);
}

function showDraft() {
  if (!open) return;
  const draft = draftOf(open.id);
  $("text").value = draft.text;
  $("note").value = draft.note;
  $("draft").disabled = !!draft.sending;
  $("jotting").disabled = !!draft.noting;
  setText($("send"), draft.sending ? "Sending…" : "Send to the source");
  $("files").replaceChildren(...draft.files.map(item => element("li", "", element("bdi", "", plainName(item.file.name)), element("span", "soft", showSize(item.file.size)),
    button("Remove", () => {
      draft.files = draft.files.filter(other => other !== item);
      showDraft();
      $("attach").focus();
    }, "quiet"))));
}

// write locks a part of a draft while it leaves. What fails stays there under its key, so that a second try cannot double it.
async function write(lock, field, post) {
  const {id} = open, draft = draftOf(id);
  draft[lock] = true;
  showDraft();
  try {
    say("outcome", await post(id, draft));
  } catch (error) {
    say("outcome", error.message + " What is still in the form is not known to be saved. Trying again cannot double it.", true);
  }
  draft[lock] = false;
  if (open?.id !== id) return;
  showDraft();
  if (document.activeElement === document.body || document.activeElement.form === $(field).form) $(field).focus();
  await loadSource();
}

const send = () => write("sending", "text", async (id, draft) => {
  if (!draft.text.trim() && !draft.files.length) return "Write something first.";
  if (draft.text.trim()) await call("POST", `sources/${id}/replies`, {key: draft.key, text: draft.text});
  Object.assign(draft, {text: "", key: crypto.randomUUID()});
  for (; draft.files.length; draft.files.shift()) {
    const [{file, key}] = draft.files;
    await call("POST", `sources/${id}/files?` + new URLSearchParams({key, name: file.name}), file);
  }
  return "Your reply is saved. The source gets it when they next look.";
});

const addNote = () => write("noting", "note", async (id, draft) => {
  if (!draft.note.trim()) return "Write something first.";
  await call("POST", `sources/${id}/notes`, {key: draft.noteKey, text: draft.note});
  Object.assign(draft, {note: "", noteKey: crypto.randomUUID()});
  return "Your note is saved.";
});

// Acts that need a second thought

function confirmed(question, consequence, verb, extra) {
  setText($("question"), question);
  setText($("consequence"), consequence);
  setText($("yes"), verb);
  for (const id of ["also", "whom"]) $(id).hidden = id !== extra;
  $("also-ban").checked = false;
  $("confirm").returnValue = "";
  $("confirm").showModal();
  return new Promise(resolve => $("confirm").onclose = () => resolve($("confirm").returnValue === "yes"));
}

async function withdraw(id, {ref}) {
  if (!await confirmed("Withdraw this reply?", "It is deleted from the inbox. If the source has fetched it already, they keep it.", "Withdraw")) return;
  const {fate} = await call("DELETE", `sources/${id}/replies/${ref}`);
  say("outcome", "The reply is deleted. " + (fate === "taken" ? "The source had received it." : fate === "withdrawn" ? "The source had not confirmed it, but may have read it under a codename." : "The source may have received it."));
  await loadSource();
  $("name").focus();
}

async function assign({id, view}, owner) {
  try {
    await call("POST", `sources/${id}/owner`, {turn: view.turn, owner});
    say("outcome", owner ? `${view.name} is now with ${who(owner)}.` : `Nobody has ${view.name} now.`);
  } finally {
    await loadSource();
  }
}

async function handOver() {
  const source = {...open};
  $("colleague").replaceChildren(...state.colleagues.map(name => new Option(name)));
  const consequence = "Your colleague can then read all the tips, replies and notes that you can read here now, even those that the source wrote for you alone. That cannot be undone.";
  if (await confirmed(`Hand ${source.view.name} over?`, consequence, "Hand over", "whom")) await assign(source, $("colleague").value);
}

async function clear(marks, how, done) {
  const left = [];
  for (let i = 0; i < marks.length; i += clearedAtOnce) {
    say("outcome", `Working: ${i} of ${marks.length} done.`);
    const part = marks.slice(i, i + clearedAtOnce);
    left.push(...await call("POST", "clear", {...how, marks: Object.fromEntries(part)}));
    for (const [id] of part) selected.delete(id);
  }
  const causes = [...Map.groupBy(left, source => source.cause)].slice(0, 3).map(([cause, all]) => `\n${all.length > 1 ? count(all.length, "source") : all[0].name}: ${cause}.`);
  say("outcome", `${done} ${count(marks.length - left.length, "source")}.` + causes.join(""), left.length > 0);
  if (how.delete && marks.some(([id]) => id === open?.id) && !left.some(({id}) => id === open.id)) choose(null);
  showList();
  if (!document.activeElement.checkVisibility() || document.activeElement === document.body) $("heading").focus();
}

async function remove(marks, what) {
  const consequence = "The tips that you can read are deleted for good, for your colleagues too, with the notes and the received replies. Files that you have saved stay.";
  if (!await confirmed(`Delete ${what}?`, consequence, "Delete", "also")) return;
  const ban = $("also-ban").checked;
  await clear(marks, {delete: true, ban}, ban ? "Banned and deleted" : "Deleted");
}

async function ban(marks, what) {
  const consequence = "A banned source can neither write nor fetch replies, but can begin again under a new name. The tips stay.";
  if (await confirmed(`Ban ${what}?`, consequence, "Ban")) await clear(marks, {ban: true}, "Banned");
}

// Following the program

async function follow() {
  try {
    await signIn();
    for (;;) {
      const before = state;
      state = await call("GET", "state?after=" + state.version);
      $("desk").hidden = false;
      setText($("reporter"), state.reporter + (state.colleagues.length ? "" : ". To work with colleagues, run “lanternpost reporter check” on the invitation."));
      setText($("problem"), state.problem && `This list may be out of date. Lanternpost keeps trying.\nDetails: ${state.problem}.`);
      if (state.version !== before.version || state.looked !== before.looked || state.problem !== before.problem) await loadList();
      await new Promise(resolve => setTimeout(resolve, 100));
    }
  } catch {
    stopped = true; // and it must hold nothing of the tips
    $("confirm").close();
    $("desk").remove();
    drafts.clear();
    document.title = "Local page";
    $("stopped").hidden = false;
    $("stopped").firstElementChild.focus();
  }
}

const opened = () => [[open.id, open.view.mark]];
$("search").oninput = $("show").onchange = filter;
$("all").onchange = attempt(selectAll);
$("more").onclick = attempt(() => {
  limit += pageRows;
  return loadList();
});
$("ban-many").onclick = attempt(() => ban([...selected], count(selected.size, "source")));
$("delete-many").onclick = attempt(() => remove([...selected], count(selected.size, "source")));
$("back").onclick = () => choose(null);
$("take").onclick = attempt(() => assign(open, open.view.owner === state.reporter ? "" : state.reporter));
$("hand").onclick = attempt(handOver);
$("mark").onclick = attempt(async () => {
  const {id} = open;
  choose(null);
  listing.quiet = true;
  await call("POST", `sources/${id}/unread`);
});
$("ban").onclick = attempt(() => open.view.banned ? clear(opened(), {}, "Lifted the ban on") : ban(opened(), open.view.name));
$("delete").onclick = attempt(() => remove(opened(), open.view.name));
$("text").oninput = () => draftOf(open.id).text = $("text").value;
$("note").oninput = () => draftOf(open.id).note = $("note").value;
$("attach").onclick = () => $("picker").click();
$("picker").onchange = () => {
  draftOf(open.id).files.push(...[...$("picker").files].map(file => ({file, key: crypto.randomUUID()})));
  $("picker").value = "";
  showDraft();
};
for (const [form, act] of [["compose", send], ["annotate", addNote]]) $(form).onsubmit = event => attempt(act)(event);
const dismiss = () => [...$("notices").children].forEach(notice => setText(notice, ""));
$("notices").onclick = dismiss;
addEventListener("keydown", event => event.key === "Escape" && !stopped && dismiss());
document.addEventListener("visibilitychange", () => document.hidden || stopped || loadSource());
addEventListener("beforeunload", event => {
  if ([...drafts.values()].some(draft => draft.text || draft.note || draft.files.length)) event.preventDefault(); // a draft is kept nowhere
});
// The browser would open a file that is dropped on the page, and put it in its history.
for (const type of ["dragover", "drop"]) addEventListener(type, event => event.dataTransfer.types.includes("Files") && event.preventDefault());
follow();
