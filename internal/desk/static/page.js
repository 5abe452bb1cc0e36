import {$, ask, button, count, element, pause, plainName, sentence, setText, showSize, signIn} from "/shared.js";

const pageRows = 100, clearedAtOnce = 100, mostShown = 4000;
const glance = 400, leastVisible = 40; // an entry is read once so many pixels of it have been on the screen for so many milliseconds
const tries = 4, betweenTries = 400;
const fates = {waiting: "Waiting for the source. One who uses a codename never confirms.", taken: "Received", unknown: "Perhaps received"};
const unshown = "Not shown to the source, whose program does not accept its signer. Ask a colleague who is in their invitation to answer.";

let state = {version: 0}, listing = {rows: [], matching: 0}, limit = pageRows, stopped = false;
let open = null; // the source that is being read: its ID and what was last shown of it
const selected = new Map(); // from a source's ID to its row, as it was when it was selected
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
  uncoverFocus();
}

// uncoverFocus moves the notices to the window's top while they would lie on a field that has the focus.
function uncoverFocus() {
  if (stopped) return;
  $("notices").classList.remove("high");
  const notices = $("notices").getBoundingClientRect(), field = document.activeElement.closest("textarea")?.getBoundingClientRect();
  $("notices").classList.toggle("high", !!field && field.bottom > notices.top && field.top < notices.bottom && field.left < notices.right);
}

// attempt returns a handler that does one thing at a time, and tells of a failure.
function attempt(act) {
  let busy = false;
  return async event => {
    event?.preventDefault();
    if (busy) return;
    busy = true;
    try {
      await act(event);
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
  dropUnlisted(next.rows, next.rows.length < next.matching ? before.rows.map(row => row.id) : [...selected.keys()]);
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

// dropUnlisted takes those of some sources out of the selection that have left the list, so that nothing is deleted that it would not show.
function dropUnlisted(rows, ids) {
  const listed = new Map(rows.map(row => [row.id, row]));
  for (const id of ids) {
    if (!listed.has(id)) selected.delete(id);
    else if (selected.get(id)?.mark === listed.get(id).mark) selected.set(id, listed.get(id)); // it may have been read since
  }
}

// selection returns the selected rows that the whole list still has.
async function selection() {
  dropUnlisted((await call("GET", query(Number.MAX_SAFE_INTEGER))).rows, [...selected.keys()]);
  showList();
  if (!selected.size) throw new Error("The selected sources have left the list.");
  return [...selected.values()];
}

function makeRow(row) {
  const box = Object.assign(element("input", ""), {type: "checkbox", ariaLabel: "Select " + row.name});
  box.onchange = () => {
    if (box.checked) selected.set(row.id, row);
    else selected.delete(row.id);
    showList();
  };
  const opener = button("", () => choose(row.id, row.name));
  opener.append(
    element("span", "row", element("span", "name", row.name), element("span", "soft", showTime(row.time))),
    element("bdi", "preview", plainName(row.preview.replace(/\s+/g, " ")) || (row.tips ? "A tip with no words." : "No tip is left, only a reply.")),
    element("span", "", row.unread > 0 && element("span", "tag new", row.unread + " unread"), row.files > 0 && element("span", "tag", count(row.files, "file")),
      row.owner && element("span", "tag", "Taken by " + who(row.owner)), row.banned && element("span", "tag", "Banned"), row.unfinished && element("span", "tag", "Still being read")));
  const skip = Object.assign(element("a", "skip", "Go to Ban and Delete"), {href: "/"}); // shows only with the focus, beside a tick
  skip.onclick = event => {
    event.preventDefault();
    $("ban-many").focus();
  };
  return element("li", row.unread ? "unread" : "", element("label", "", box), skip, opener);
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
  setText($("wordy"), listing.wordy ? `${count(listing.wordy, "other source")} could be searched only in part, since they wrote so much.` : "");
  $("many").hidden = !selected.size;
  $("more").hidden = listing.rows.length >= listing.matching;
}

// A selection never outlasts its search.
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
    else for (const row of rows) selected.set(row.id, row);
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
  open = id ? {id, name, unread: new Set(), seen: new Set(), glanced: new Set()} : null;
  $("source").hidden = !open;
  $("desk").classList.toggle("reading", !!open);
  showList();
  if (!open) return ([...$("rows").children].find(node => node.key === before?.id)?.querySelector("button") ?? $("heading")).focus();
  if (!history.state?.reading) history.pushState({reading: true}, ""); // so that the browser's Back leads to the list
  setText($("name"), name);
  setText($("standing"), "Opening…");
  setText($("gaps"), "");
  $("thread").replaceChildren();
  $("tools").hidden = $("compose").hidden = $("annotate").hidden = true;
  showDraft();
  $("name").focus();
  attempt(loadUnsent)();
  attempt(loadList)(); // which finds that the source has yet to be loaded
}

async function loadSource() {
  const reading = open;
  if (!reading) return;
  const turn = reading.loads = (reading.loads ?? 0) + 1;
  const view = await call("GET", "sources/" + reading.id).catch(error => {
    reading.watched = undefined;
    if (reading === open) setText($("gaps"), "This source cannot be read just now. " + error.message);
  });
  if (!view || reading !== open || turn !== reading.loads || stopped) return;
  const unread = new Set(view.entries.filter(entry => entry.unread && !open.seen.has(entry.name)).map(entry => entry.name));
  if (open.view && [...unread].some(name => !open.unread.has(name))) say("news", `There is something new from ${view.name}.`);
  Object.assign(open, {view, unread, hadTip: open.hadTip || view.tips > 0});
  const hasTip = view.tips > 0, alone = !state.colleagues.length, gone = !hasTip && !view.problem && (open.hadTip || !view.entries.length);
  setText($("standing"), gone ? "This source’s tips have been deleted, so it cannot be answered." : (view.owner ? `Taken by ${who(view.owner)}.` : "Nobody has taken this source.") + (view.banned ? " Banned: they can neither write nor fetch replies." : "") +
    (view.owner && view.owner !== state.reporter && hasTip && !view.readers.includes(view.owner) ? ` ${view.owner} cannot read all that you can, unless you hand it over.` : ""));
  setText($("take"), view.owner === state.reporter ? "Let go" : view.owner ? "Take over" : "Take");
  setText($("ban"), view.banned ? "Lift the ban" : "Ban");
  setText($("readers"), view.readers.length ? `${names.format(view.readers)} can read your replies and notes too.` : "No colleague can read your replies or notes here.");
  setText($("gaps"), [view.problem && "Not all of this could be read. " + sentence(view.problem), view.lost > 0 && `A restore of the inbox lost ${count(view.lost, "message")} of this source.`].filter(Boolean).join("\n"));
  $("tools").hidden = !view.entries.length;
  $("hand").hidden = alone || !hasTip;
  $("take").hidden = $("ban").hidden = !hasTip;
  reconcile($("thread"), view.entries.map(({unread, ...entry}) => entry), entry => entry.kind + entry.ref, entry => Object.assign(makeEntry(reading.id, entry), {entry: entry.name}));
  for (const node of $("thread").children) node.classList.toggle("unread", unread.has(node.entry));
  showDraft();
}

// isOnScreen goes by an entry's content, which a notice or a dialog may cover.
function isOnScreen(node) {
  const box = (node.children[1] ?? node).getBoundingClientRect(), top = Math.max(box.top, 0), bottom = Math.min(box.bottom, innerHeight);
  return bottom - top >= Math.min(box.height, leastVisible) - 1 && node.contains(document.elementFromPoint(box.left + box.width / 2, (top + bottom) / 2));
}

let marking = Promise.resolve();

// markSeen counts as read what has been on the screen since its last run.
function markSeen() {
  const reading = open;
  if (!reading?.view || stopped || $("confirm").open) return;
  const visible = document.hidden ? [] : [...$("thread").querySelectorAll(".unread")].filter(isOnScreen);
  const read = visible.filter(node => reading.glanced.has(node.entry)), further = reading.unread.size - visible.length;
  reading.glanced = new Set(visible.map(node => node.entry));
  setText($("further"), `Go to ${further} unread`);
  $("further").hidden = further <= 0;
  if (!read.length) return;
  for (const node of read) {
    node.classList.remove("unread");
    reading.unread.delete(node.entry);
    reading.seen.add(node.entry);
  }
  marking = marking.then(() => call("POST", `sources/${reading.id}/seen`, read.map(node => node.entry))).catch(() => read.forEach(node => reading.seen.delete(node.entry)));
}

function makeWords(id, {ref, text = "", cut}) {
  const words = Object.assign(element("p", "words", text.slice(0, mostShown)), {dir: "auto"});
  const rest = (cut || text.length > mostShown) && button("Show all of it", attempt(async () => {
    const tips = open.view.entries.filter(entry => entry.kind === "tip"), after = tips[tips.findIndex(tip => tip.ref === ref) - 1]?.ref ?? "";
    words.textContent = cut ? (await call("GET", `sources/${id}/texts/${ref}?after=${after}`)).text : text;
    rest.remove();
  }), "quiet");
  return element("div", "", words, rest);
}

function makeFile(id, {ref, file, namesake}) {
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
  return element("div", "", element("div", "row", element("bdi", "", plainName(file.name)), element("span", "soft", showSize(file.size)), save),
    namesake && element("p", "soft", "An earlier file has the same name and size, so this may be the same again."), where);
}

const makeSentFile = ({name, size}) => element("div", "row", element("bdi", "", plainName(name) || "A sealed file"), element("span", "soft", showSize(size)));

function makeEntry(id, entry) {
  const {kind, by, owner, hidden, file} = entry, time = showTime(entry.time);
  const caveat = entry.outsider ? ", who could read none of these tips" : by && entry.former ? ", with a key that is now revoked" : "";
  if (kind === "unsent") return element("li", "card remark", `You began to send ${plainName(file.name)} (${showSize(file.size)}). It is not saved, so the source does not have it, unless the inbox has since been restored. ${time}`);
  if (owner !== undefined) {
    const act = kind === "keys" ? "let " + who(owner) + " read this source" : !owner ? "let go of this source" : owner === by ? "took this source" : "handed this source to " + who(owner);
    return element("li", "turn soft", `${Who(by)} ${act}${caveat}. ${time}`);
  }
  const author = {tip: "The source", reply: by ? Who(by) : "A reply", note: by ? `Note by ${who(by)}` : "A note"}[kind] + caveat;
  const body = hidden ? element("p", "soft", `Not shown, since ${hidden}.`)
    : !file ? makeWords(id, entry) : kind === "tip" ? makeFile(id, entry) : makeSentFile(file);
  const footer = kind === "reply" && element("div", "row", element("span", "soft fate", entry.unshown ? unshown : fates[entry.fate]), button("Withdraw", attempt(() => withdraw(id, entry)), "quiet withdraw"));
  return element("li", "card " + (kind === "note" ? "remark" : kind), element("div", "row", element("strong", "", author), element("span", "soft", time)), body, footer);
}

// Writing

const partsOf = ({text, files}) => names.format([text && "the text", ...files.map(plainName)].filter(Boolean));

function showUnsent({unsent, files}) {
  const lacksFiles = unsent?.files.some(name => !files.some(file => file.name === name));
  setText($("unsent"), !unsent ? "" : unsent.sending ? `Still on its way: ${partsOf(unsent)}.`
    : `${unsent.code === "cut_off" ? "Not sent" : "Not known to be saved"}: ${partsOf(unsent)}. ${sentence(unsent.problem)} ` +
      (lacksFiles ? "Add the files again, and send. " : "") + (unsent.code === "deleted" ? "Send again, and it leaves anew." : "Trying again cannot double it."));
  $("give-up").hidden = !unsent || unsent.sending;
}

// showDraft keeps a draft within reach even if its source has gone.
function showDraft() {
  if (!open) return;
  const draft = draftOf(open.id), hasTip = open.view?.tips > 0, sending = draft.sending || draft.unsent?.sending;
  if ($("text").value !== draft.text) $("text").value = draft.text;
  if ($("note").value !== draft.note) $("note").value = draft.note;
  $("compose").hidden = !hasTip && !draft.text && !draft.files.length && !draft.unsent;
  $("annotate").hidden = !hasTip && !draft.note;
  $("send").disabled = $("add-note").disabled = !hasTip;
  $("draft").disabled = !!sending;
  $("jotting").disabled = !!draft.noting;
  setText($("send"), sending ? "Sending…" : "Send to the source");
  showUnsent(draft);
  reconcile($("files"), draft.files.map(({name, size, id}) => ({name, size, id})), file => file.id, ({name, size, id}) =>
    element("li", "", element("bdi", "", plainName(name)), element("span", "soft", showSize(size)), button("Remove", () => {
      draft.files = draft.files.filter(other => other.id !== id);
      showDraft();
      $("attach").focus();
    }, "quiet")));
}

// loadUnsent learns what is left of the last answer. If another page has sent that, as before a reload, its text and key come back into the form.
async function loadUnsent() {
  if (!open) return;
  const {id} = open, draft = draftOf(id), turn = draft.loads = (draft.loads ?? 0) + 1, {unsent} = await call("GET", `sources/${id}/answer`);
  if (turn !== draft.loads) return;
  draft.unsent = unsent;
  if (unsent && !unsent.sending && unsent.key !== draft.key && unsent.key !== draft.spentKey && !draft.text && !draft.files.length) {
    Object.assign(draft, {text: unsent.text, key: unsent.key, named: unsent.readers});
    noteFailure(draft, unsent);
  }
  showDraft();
}

// What has failed stays in the form under its key, so that a second try cannot double it.
function noteFailure(draft, {text, code}) {
  if (code === "deleted") Object.assign(draft, {spentKey: draft.key, key: crypto.randomUUID(), tried: ""});
  else if (!["cut_off", "overdue", "banned"].includes(code)) draft.tried = text;
}

// A draft is written for the colleagues who were named when it was begun.
function edit(change) {
  const draft = draftOf(open.id);
  if (!draft.text && !draft.note && !draft.files.length) draft.named = open.view?.readers ?? [];
  change(draft);
}

async function agreedToOverdue() {
  const {overdue, accepted} = state;
  if (!overdue || accepted) return true;
  const consequence = `It ran out on ${showTime(overdue)}. The inbox may be hiding that a colleague’s key is revoked, and whoever has that key could read what you write. Ask the editor for a new masthead.`;
  if (!await confirmed("Go on under an overdue masthead?", consequence, "Go on")) return false;
  await call("POST", "overdue", overdue);
  return state.accepted = true;
}

// write locks a part of a draft while it leaves, for no colleague but those whom the page has named.
async function write(lock, field, post) {
  const {id, view: {readers}} = open, draft = draftOf(id), added = readers.filter(name => !draft.named?.includes(name));
  if (added.length && !await confirmed(`Let ${names.format(added)} read this too?`, "They were not among its readers when you began it.", "Go on") || !await agreedToOverdue()) return;
  draft[lock] = true;
  showDraft();
  try {
    await post(id, draft, readers);
  } catch (error) {
    say("outcome", error.message + " What is still in the form is not known to be saved. Trying again cannot double it.", true);
  }
  draft[lock] = false;
  if (open?.id !== id) return;
  showDraft();
  if (document.activeElement === document.body || document.activeElement.form === $(field).form) $(field).focus();
  await Promise.all([loadUnsent(), loadSource()]);
}

const mayRepeat = (tried, text) => !tried || tried === text || !text.trim() ||
  confirmed("Send the changed text too?", "The earlier version may have been saved, and then both arrive. If it is in the conversation above, you can withdraw it.", "Send it too");

async function send() {
  const {text, files, tried} = draftOf(open.id);
  if (!text.trim() && !files.length) return say("outcome", "Write something first.");
  if (await mayRepeat(tried, text)) await write("sending", "text", async (id, draft, readers) => {
    const form = new FormData(), before = draft.tried;
    form.append("answer", new Blob([JSON.stringify({key: draft.key, text: text.trim() && text, readers, files: files.map(file => file.name)})]));
    for (const file of files) form.append("file", file, "file");
    draft.tried = text; // until the program says otherwise
    const onprogress = ({loaded, total}) => open?.id === id && setText($("send"), loaded < total ? `Reading: ${Math.floor(100 * loaded / total)}%` : "Sending…");
    const {unsent} = await call("POST", `sources/${id}/answer`, form, {onprogress});
    if (!unsent) {
      Object.assign(draft, {text: "", files: [], key: crypto.randomUUID(), tried: "", unsent: null});
      return say("outcome", "Your reply is saved. The source gets it when they next look.");
    }
    Object.assign(draft, {text: unsent.text, files: files.slice(files.length - unsent.files.length), tried: unsent.text && before, unsent});
    noteFailure(draft, unsent);
    say("outcome", sentence(unsent.problem), true);
  });
}

async function giveUp() {
  const {id} = open, draft = draftOf(id), {text, files} = draft.unsent;
  await call("DELETE", `sources/${id}/answer`);
  Object.assign(draft, {spentKey: draft.key, key: crypto.randomUUID(), tried: "", text: draft.text === text ? "" : draft.text, files: draft.files.filter(file => !files.includes(file.name))});
  await Promise.all([loadUnsent(), loadSource()]);
  $("text").focus();
}

async function addNote() {
  const {note, triedNote} = draftOf(open.id);
  if (!note.trim()) return say("outcome", "Write something first.");
  if (await mayRepeat(triedNote, note)) await write("noting", "note", async (id, draft, readers) => {
    draft.triedNote = note;
    await call("POST", `sources/${id}/notes`, {key: draft.noteKey, text: note, readers});
    Object.assign(draft, {note: "", triedNote: "", noteKey: crypto.randomUUID()});
    say("outcome", "Your note is saved.");
  });
}

// Acts that need a second thought

// confirmed may show more of the dialog's parts, which the caller has filled.
function confirmed(question, consequence, verb, ...extras) {
  setText($("question"), question);
  setText($("consequence"), consequence);
  setText($("yes"), verb);
  for (const id of ["replies", "also", "whom", "withheld", "victims"]) $(id).hidden = !extras.includes(id);
  $("also-ban").checked = $("also-withdraw").checked = false;
  $("confirm").returnValue = "";
  $("confirm").showModal();
  return new Promise(resolve => $("confirm").onclose = () => resolve($("confirm").returnValue === "yes"));
}

// withdraw leaves a note, since nothing else would show that there was a reply.
async function withdraw(id, {ref}) {
  const {tips, readers} = open.view;
  if (!await confirmed("Withdraw this reply?", "It is deleted from the inbox. If the source has fetched it already, they keep it.", "Withdraw")) return;
  const {fate} = await call("DELETE", `sources/${id}/replies/${ref}`);
  const reach = fate === "taken" ? "The source had received it." : fate === "withdrawn" ? "The source had not confirmed it, but may have read it under a codename." : "The source may have received it.";
  const unnoted = tips > 0 && await call("POST", `sources/${id}/notes`, {key: "withdrawn-" + ref, text: "Withdrew a reply. " + reach, readers}).then(() => "", error => " No note of that is known to be saved. " + error.message);
  say("outcome", "The reply is deleted. " + reach + (unnoted || ""), !!unnoted);
  await loadSource();
  $("name").focus();
}

async function assign({id, view}, owner, mark) {
  if (!await agreedToOverdue()) return;
  try {
    await call("POST", `sources/${id}/owner`, {turn: view.turn, owner, mark});
    say("outcome", owner ? `${view.name} is now with ${who(owner)}.` : `Nobody has ${view.name} now.`);
  } finally {
    await loadSource();
  }
}

async function take(event) {
  const source = {...open}, {owner, name} = source.view;
  if (event.detail > 1) return; // the first click has changed what the button does
  if (owner && owner !== state.reporter && !await confirmed(`Take ${name} over?`, `${owner} has taken this source, and will be told.`, "Take over")) return;
  await assign(source, owner === state.reporter ? "" : state.reporter);
}

async function handOver() {
  const source = {...open}, {name, withheld, mark} = source.view;
  $("colleague").replaceChildren(...state.colleagues.map(name => new Option(name)));
  const consequence = "Your colleague can then read all the tips, replies and notes that you can read here now. That cannot be undone.";
  const answer = confirmed(`Hand ${name} over?`, consequence, "Hand over", "whom", "withheld");
  ($("colleague").onchange = () => {
    const colleague = $("colleague").value, tips = withheld[colleague];
    setText($("withheld"), tips ? `The source did not write ${count(tips, "tip")} here for ${colleague}, and is not asked. Hand over what was not meant for them?` : "");
    setText($("yes"), tips ? "Hand over anyway" : "Hand over");
  })();
  if (await answer) await assign(source, $("colleague").value, mark);
}

// clear acts on some rows, each as it was shown. A source that it had to leave stays selected, unless it has changed.
async function clear(rows, how, done) {
  const left = new Map();
  for (let i = 0; i < rows.length; i += clearedAtOnce) {
    say("outcome", `Working: ${i} of ${rows.length} done.`);
    const part = rows.slice(i, i + clearedAtOnce);
    for (const source of await call("POST", "clear", {...how, marks: Object.fromEntries(part.map(row => [row.id, row.mark]))})) left.set(source.id, source);
    for (const {id} of part) if (!left.has(id) || left.get(id).changed) selected.delete(id);
  }
  const cleared = rows.filter(row => !left.has(row.id)), waiting = how.delete && !how.withdraw ? sum(cleared, "waiting") : 0;
  const causes = [...Map.groupBy(left.values(), source => source.cause)].slice(0, 3).map(([cause, all]) => `\n${all.length > 1 ? count(all.length, "source") : all[0].name}: ${cause}.`);
  say("outcome", `${done} ${count(cleared.length, "source")}.` + (waiting ? " " + stays(waiting) : "") + causes.join(""), left.size > 0);
  if (how.delete && cleared.some(row => row.id === open?.id)) choose(null);
  showList();
  if (!document.activeElement.checkVisibility() || document.activeElement === document.body) $("heading").focus();
  if (left.has(open?.id)) loadSource();
}

const sum = (rows, field) => rows.reduce((total, row) => total + row[field], 0);
const nameAll = rows => rows.length === 1 ? rows[0].name : count(rows.length, "source");
const stays = waiting => `${waiting === 1 ? "1 reply stays" : waiting + " replies stay"} until fetched or withdrawn.`;
const showTips = (tips, files) => count(tips, "tip") + (files ? `, with ${count(files, "file")} among them` : "");

// remove names every source that is unread or taken, and first those that are the least likely to be junk.
async function remove(rows) {
  const unread = rows.filter(row => row.unread), taken = rows.filter(row => row.owner), waiting = sum(rows, "waiting");
  const named = rows.filter(row => row.unread || row.owner).sort((a, b) => !!b.owner - !!a.owner || b.files - a.files || b.tips - a.tips);
  setText($("victims"), named.map(row => `${row.name}: ` + [showTips(row.tips, row.files), row.unread && row.unread + " unread", row.owner && "taken by " + who(row.owner)].filter(Boolean).join("; ")).join("\n"));
  const consequence = [
    `This deletes ${showTips(sum(rows, "tips"), sum(rows, "files"))}, for good and for your colleagues too. The notes, the received replies and any unfinished uploads go as well. Files that you have saved stay.`,
    waiting && stays(waiting) + " A codename confirms no reply, so whoever learns its words can go on reading them.",
    unread.length && `You have not read all of ${count(unread.length, "source")}.`,
    taken.length && `${count(taken.length, "source")} ${taken.length === 1 ? "is" : "are"} taken.`,
  ].filter(Boolean).join("\n");
  if (!await confirmed(`Delete ${nameAll(rows)}?`, consequence, "Delete", waiting && "replies", sum(rows, "tips") && "also", named.length && "victims")) return;
  const ban = $("also-ban").checked;
  await clear(rows, {delete: true, ban, withdraw: $("also-withdraw").checked}, ban ? "Banned and deleted" : "Deleted");
}

async function ban(rows) {
  const consequence = "A banned source can neither write nor fetch replies, but can begin again under a new name. The tips stay.";
  if (await confirmed(`Ban ${nameAll(rows)}?`, consequence, "Ban")) await clear(rows, {ban: true}, "Banned");
}

// Following the program

// nextState bears a few failures in a row, which a browser has when its network changes.
async function nextState() {
  for (let tried = 1; ; tried++) {
    try {
      return await call("GET", "state?after=" + state.version);
    } catch (error) {
      if (error.code || tried === tries) throw error;
    }
    await pause(betweenTries);
  }
}

function showState() {
  $("desk").hidden = false;
  setText($("reporter"), state.reporter + (state.colleagues.length ? "" : ". To work with colleagues, run “lanternpost reporter check” on the invitation."));
  setText($("problem"), state.problem && `This list may be out of date. Lanternpost keeps trying.\nDetails: ${state.problem}.`);
  setText($("overdue"), state.overdue ? `The newsroom’s masthead ran out on ${showTime(state.overdue)}, so the inbox may be hiding that a key is revoked. Ask the editor for a new one.` : "");
  setText($("unanswered"), state.unsent.length ? `Not all of your answer to ${names.format(state.unsent)} is known to be saved.` : "");
}

async function follow() {
  try {
    await signIn(() => !stopped);
    for (let shown; ; await pause(100)) {
      state = await nextState();
      showState();
      const now = JSON.stringify([state.version, state.looked, state.problem, state.answers]);
      if (now !== shown || open && open.watched === undefined) shown = await loadUnsent().then(loadList).then(() => now, () => null);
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

const opened = () => [{...open.view, id: open.id, unread: open.unread.size}];
$("search").oninput = $("show").onchange = filter;
$("all").onchange = attempt(selectAll);
$("more").onclick = attempt(() => {
  limit += pageRows;
  return loadList();
});
$("ban-many").onclick = attempt(async () => ban(await selection()));
$("delete-many").onclick = attempt(async () => remove(await selection()));
$("back").onclick = () => choose(null);
$("take").onclick = attempt(take);
$("hand").onclick = attempt(handOver);
$("mark").onclick = attempt(async () => {
  const {id} = open;
  choose(null);
  await marking;
  listing.quiet = true;
  await call("POST", `sources/${id}/unread`);
});
const anyState = () => [{id: open.id, name: open.view.name, mark: ""}]; // or else a source who never stops writing could not be banned
$("ban").onclick = attempt(() => open.view.banned ? clear(anyState(), {}, "Lifted the ban on") : ban(anyState()));
$("delete").onclick = attempt(() => remove(opened()));
$("further").onclick = () => {
  const next = Object.assign($("thread").querySelector(".unread") ?? $("name"), {tabIndex: -1});
  next.focus({preventScroll: true});
  next.scrollIntoView();
};
$("give-up").onclick = attempt(giveUp);
$("text").oninput = () => edit(draft => draft.text = $("text").value);
$("note").oninput = () => edit(draft => draft.note = $("note").value);
$("attach").onclick = () => $("picker").click();
$("picker").onchange = () => {
  edit(draft => draft.files.push(...[...$("picker").files].map(file => Object.assign(file, {id: crypto.randomUUID()}))));
  $("picker").value = "";
  showDraft();
};
for (const [form, act] of [["compose", send], ["annotate", addNote]]) $(form).onsubmit = event => attempt(act)(event);
const dismiss = () => [...$("notices").children].forEach(notice => setText(notice, ""));
$("notices").onclick = dismiss;
addEventListener("keydown", event => event.key === "Escape" && !stopped && dismiss());
for (const type of ["focusin", "scroll"]) addEventListener(type, uncoverFocus);
addEventListener("popstate", () => open && !stopped && !history.state?.reading && choose(null));
setInterval(markSeen, glance);
addEventListener("beforeunload", event => {
  if ([...drafts.values()].some(draft => draft.text || draft.note || draft.files.length)) event.preventDefault(); // a draft is kept nowhere
});
// The browser would open a file that is dropped on the page, and put it in its history.
for (const type of ["dragover", "drop"]) addEventListener(type, event => event.dataTransfer.types.includes("Files") && event.preventDefault());
follow();
